package dev.reprise.data.codec;

import org.jspecify.annotations.Nullable;

/** Types that a test loads by name, in a class loader of their own. */
@SuppressWarnings({"UnusedNestedClass", "UnusedVariable"})
final class Foreign {
  private enum Side {
    UP
  }

  private record Hidden(Side side, @Nullable Hidden next) {}

  private Foreign() {}
}
