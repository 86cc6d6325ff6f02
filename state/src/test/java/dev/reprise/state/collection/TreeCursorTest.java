package dev.reprise.state.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class TreeCursorTest {
  private static final byte[] KEY = {5};

  @Test
  void anEntryThatWasFoundIsGivenWhateverThenChanges() {
    List<Consumer<PartTree>> changes =
        List.of(
            tree -> tree.put(KEY, 10, new byte[] {9}),
            tree -> tree.put(new byte[] {1}, 10, new byte[] {9}),
            tree -> tree.remove(KEY),
            tree -> tree.expire(10),
            tree -> tree.renew(1_000_000),
            tree -> {
              tree.clear();
              tree.put(KEY, 10, new byte[] {9});
            });
    for (Consumer<PartTree> change : changes) {
      var tree = new PartTree(new CountedParts());
      tree.put(KEY, 10, new byte[] {7});
      tree.put(new byte[] {6}, 20, new byte[] {8});
      var one = new TreeCursor<>(tree, (_, value) -> value.readByte());
      var other = new TreeCursor<>(tree, (_, value) -> value.readByte());
      assertThat(one.hasNext() && other.hasNext()).isTrue();
      change.accept(tree);
      assertThat(List.of(one.next(), other.next())).containsExactly(7, 7);
    }
  }
}
