package dev.reprise.client;

import dev.reprise.protocol.Member;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** The parallelism of a pipeline that was submitted without one. */
final class DefaultParallelism {
  private static final int MOST_ON_ONE_MACHINE = 8;

  /** A slow machine sheds whole tasks, so it needs several. */
  private static final int TASKS_A_MACHINE = 4;

  private static final int MOST = 32;

  private DefaultParallelism() {}

  /** Nodes that share a host count once, as do their cores. */
  static int on(List<Member> nodes) {
    Collection<Integer> machines =
        nodes.stream().collect(Collectors.toMap(Member::host, Member::cores, Math::max)).values();
    return machines.size() <= 1
        ? Math.clamp(machines.stream().mapToInt(it -> it).sum(), 1, MOST_ON_ONE_MACHINE)
        : Math.min(TASKS_A_MACHINE * machines.size(), MOST);
  }
}
