package dev.reprise.formats.protobuf;

import java.util.Set;

/**
 * What a pipeline does with an input's records, as far as that makes some of them bad.
 *
 * @param storedAtOnce whether each is encoded before the pipeline's code could pass over it
 * @param publishedLater the full names of the Protobuf messages that go to another operator, and
 *     that such an operator publishes as Protobuf
 */
public record InputUse(boolean storedAtOnce, Set<String> publishedLater) {
  public static final InputUse UNKNOWN = new InputUse(false, Set.of());
}
