package dev.reprise.effects;

import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Question;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** One task's calls to other systems. Only the task's thread uses it. */
public final class LookupCalls {
  private final Map<String, LookupCaller<?, ?>> callers = new HashMap<>();
  private final AtomicLong ended = new AtomicLong();
  private TableClient.Tables tables =
      (_, _, _, _) -> {
        throw new IllegalStateException("only a node can look in a table");
      };

  /** Call it before the first question. */
  public void useTables(TableClient.Tables ofConnectors) {
    tables = ofConnectors;
  }

  boolean inUse() {
    return !callers.isEmpty();
  }

  /** A call that always completes normally, unless the task stops. */
  public CompletableFuture<Answer> start(DeclaredLookup<?, ?> lookup, Question question) {
    return callers.computeIfAbsent(question.lookup(), _ -> open(lookup)).ask(question);
  }

  private LookupCaller<?, ?> open(DeclaredLookup<?, ?> lookup) {
    Compartment calling = Compartment.calling();
    if (calling != null) {
      calling.residue.assume(); // A call may outlast its task.
    }
    return new LookupCaller<>(lookup, ended, tables);
  }

  void close() {
    callers.values().forEach(LookupCaller::close);
  }
}
