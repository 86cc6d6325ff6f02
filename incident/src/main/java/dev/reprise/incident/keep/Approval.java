package dev.reprise.incident.keep;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.replay.describe.Divergence;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** The approved output of a kept test: JSON Lines that a person reviews as a diff. */
public final class Approval {
  /** Where a project keeps bundles and approved files. */
  public static final String RESOURCES = "src/test/resources";

  /** The system property that makes a test write its output as the approved one. */
  public static final String FLAG = "reprise.approve";

  private Approval() {}

  public static byte[] file(List<String> lines) {
    return lines.stream().map(line -> line + "\n").collect(Collectors.joining()).getBytes(UTF_8);
  }

  /** The lines as a test will read them from their file. */
  static List<String> asReadBack(List<String> lines) {
    return new String(file(lines), UTF_8).lines().toList();
  }

  /** Describes the first line that differs, if any does. */
  public static Optional<String> difference(List<String> approved, List<String> actual) {
    int line = 0;
    while (line < Math.min(approved.size(), actual.size())
        && approved.get(line).equals(actual.get(line))) {
      line++;
    }
    if (line == approved.size() && line == actual.size()) {
      return Optional.empty();
    }
    String was = line < approved.size() ? approved.get(line) : "nothing";
    String is = line < actual.size() ? actual.get(line) : "nothing";
    var text = new StringBuilder("line " + (line + 1) + " differs");
    text.append("\n  approved: ").append(was).append("\n  actual:   ").append(is);
    // An output and a state have no field in common.
    boolean alike = was.startsWith(StateTrail.START) == is.startsWith(StateTrail.START);
    for (var field : alike ? Divergence.fields(was, is) : List.<Divergence.Field>of()) {
      text.append(
          "\n  %s: approved %s, actual %s"
              .formatted(field.path(), field.production(), field.replay()));
    }
    return Optional.of(text.toString());
  }
}
