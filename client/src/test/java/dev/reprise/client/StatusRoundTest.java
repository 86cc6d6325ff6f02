package dev.reprise.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.reprise.fixtures.KnownBug;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StatusRoundTest {
  private static final Member SILENT = new Member("silent", "host", 1, 1);
  private static final Member HEIR = new Member("heir", "host", 2, 1);

  private static Reply.Cluster ledBy(Member leader) {
    Map<String, Member> leaders = new TreeMap<>();
    for (int i = 0; i < 1_000; i++) {
      leaders.put("p" + i, leader);
    }
    return new Reply.Cluster(
        HEIR,
        List.of(leader),
        leaders,
        Map.of(),
        List.of(),
        Map.of(),
        List.of(),
        8,
        Map.of(),
        null);
  }

  @Test
  void pipelinesThatWaitForALeaderAreListedWhetherOrNotOneComes() throws Exception {
    var cluster =
        new Reply.Cluster(
            HEIR,
            List.of(HEIR),
            Map.of("b", HEIR),
            Map.of(),
            List.of(),
            Map.of(),
            List.of(),
            8,
            Map.of(),
            List.of("a", "c"));

    List<PipelineStatus> all =
        new StatusRound(
                () -> cluster,
                (request, first) -> {
                  String name = ((Request.Status) request).pipeline();
                  if (name.equals("c")) {
                    throw new IOException("gave up");
                  }
                  return new Reply.Done(PipelineStatus.broken(name, first.address(), ""));
                })
            .all();

    assertThat(all).extracting(PipelineStatus::name).containsExactly("a", "b", "c");
    assertThat(all.getLast().problem()).startsWith("it waits for a leader");
  }

  @Test
  void oneLeaderThatNeverAnswersCostsTheWholeList() throws Exception {
    var round =
        new StatusRound(
            () -> ledBy(HEIR),
            (request, first) -> {
              String name = ((Request.Status) request).pipeline();
              if (name.equals("p7")) {
                throw new IOException("gave up");
              }
              return new Reply.Done(PipelineStatus.broken(name, first.address(), ""));
            });

    KnownBug.breaks(() -> assertThatCode(round::all).doesNotThrowAnyException());
  }

  @Test
  void aSilentNodeIsNotWaitedForOnceForEachPipelineThatItLed() throws Exception {
    var overviews = new AtomicInteger();
    var waits = new AtomicInteger();

    List<PipelineStatus> all =
        new StatusRound(
                () -> ledBy(overviews.getAndIncrement() == 0 ? SILENT : HEIR),
                (request, first) -> {
                  waits.addAndGet(first.equals(SILENT) ? 1 : 0);
                  String name = ((Request.Status) request).pipeline();
                  return new Reply.Done(PipelineStatus.broken(name, HEIR.address(), ""));
                })
            .all();

    assertThat(all).extracting(PipelineStatus::name).hasSize(1_000).isSorted();
    assertThat(waits).as("only the calls that were under way").hasValueBetween(1, 32);
    assertThat(overviews).hasValue(2);
  }
}
