package dev.reprise.state.memory;

import dev.reprise.state.offheap.Native;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Memory that the kernel can fault in, and pin for a write, in one step instead of 512. */
public final class HugePage {
  public static final int BYTES = 2 << 20;

  private HugePage() {}

  /** One page with any content, which is freed once it is unreachable. */
  public static MemorySegment allocate() {
    long block = Native.allocate(2L * BYTES); // What alignment skips is never touched.
    long page = (block + BYTES - 1) & -BYTES;
    Native.adviseHugePages(page, BYTES);
    return MemorySegment.ofAddress(page)
        .reinterpret(BYTES, Arena.ofAuto(), _ -> Native.free(block));
  }
}
