package dev.reprise.store.manifest;

/**
 * One appointment of a pipeline's leader: the controller's term, and a number that it never repeats
 * in that term. Once the manifest holds a record with some fence, no lower one can add to it.
 */
public record Fence(long term, long sequence) {
  public static final Fence NONE = new Fence(0, 0);

  public boolean outranks(Fence other) {
    return term != other.term ? term > other.term : sequence > other.sequence;
  }

  @Override
  public String toString() {
    return term + "." + sequence;
  }
}
