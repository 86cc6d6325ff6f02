package dev.reprise.client;

import dev.reprise.api.internal.Scripted;
import dev.reprise.engine.upgrade.StateUpgrade;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Plan;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to edit a script of release 0.7.0 or earlier if its state depends on a {@link
 * Scripted.Detail}, since that release did not note what the detail was.
 */
public record UncomparedEdits(CodeFile was, Plan before, CodeFile is, Plan after) {
  /** Null if there is none. {@code carriesOn} says which operators keep their state unvouched. */
  public @Nullable String refusal(
      Map<String, Set<Scripted.Detail>> details, Predicate<String> carriesOn) {
    if (!was.isScript() || was.notesDetails() || was.sourceDigest().equals(is.sourceDigest())) {
      return null;
    }
    for (var operator : new TreeMap<>(details).entrySet()) {
      for (Scripted.Detail detail : new TreeSet<>(operator.getValue())) {
        if (carriesOn.test(operator.getKey())
            && (detail != Scripted.Detail.PLACES || movesColumns())) {
          return ("the state of %1$s depends on %2$s, which the release that compiled the running"
                  + " script did not note, so the edit can't be checked. Upgrade to the running"
                  + " script's own text first. To keep the state unchecked, add --keep-state %1$s")
              .formatted(
                  operator.getKey(),
                  switch (detail) {
                    case PLACES -> "the order of an input's columns";
                    case BRANCHES -> "which branch of a union gives which value";
                    case RETURNING -> "the type that JSON_VALUE returns";
                  });
        }
      }
    }
    return null;
  }

  /** Whether an input that is not JSON has another column in the place of an old one. */
  private boolean movesColumns() {
    for (Plan.Operator now : after.operators()) {
      for (Plan.Operator old : before.operators()) {
        if (now.encoding() != null && now.name().equals(old.name())) {
          List<String> had = names(StateUpgrade.parse(old.inputSchema())).toList();
          List<String> has = names(StateUpgrade.parse(now.inputSchema())).toList();
          int common = Math.min(had.size(), has.size());
          if (!had.subList(0, common).equals(has.subList(0, common))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static Stream<String> names(Schema schema) {
    return switch (schema.getType()) {
      case RECORD ->
          schema.getFields().stream()
              .flatMap(it -> Stream.concat(Stream.of(it.name()), names(it.schema())));
      case UNION -> schema.getTypes().stream().flatMap(UncomparedEdits::names);
      default -> Stream.empty();
    };
  }
}
