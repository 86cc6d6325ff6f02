package dev.reprise.connect.folder;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What a node remembers of the epoch that it is publishing to each output's folder. It outlasts
 * leaders and open folders, since a folder that is full or has crashed can't be told.
 */
public final class MarksUnderWay {
  /**
   * One mark's tickets, in collections to change.
   *
   * @param gathered by file, those that earlier tries got for the mark, which need not be made
   *     again
   * @param unused those that this node answers for: it made their mark or asked for them to be
   *     shown, and has not seen them used. If one goes and leaves no file, that may never have
   *     appeared
   * @param used those that it has seen used, for which a later try need not ask again
   */
  record OfMark(String mark, Map<String, String> gathered, Set<String> unused, Set<String> used) {}

  private final Map<String, OfMark> byOutput = new ConcurrentHashMap<>();

  /** The pipelines with {@link KeptFiles} of which their leaders have yet to hear. */
  final Set<String> keptFor = ConcurrentHashMap.newKeySet();

  /** Whether a file of the pipeline has been kept since this was last asked. */
  public boolean hasKeptAFile(String pipeline) {
    return keptFor.remove(pipeline);
  }

  /** Only an output's latest is remembered. {@code mark} must differ between histories. */
  OfMark of(String output, String mark) {
    return byOutput.compute(
        output,
        (_, last) ->
            last != null && last.mark.equals(mark)
                ? last
                : new OfMark(
                    mark,
                    new ConcurrentHashMap<>(),
                    ConcurrentHashMap.newKeySet(),
                    ConcurrentHashMap.newKeySet()));
  }
}
