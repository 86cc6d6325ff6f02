package dev.reprise.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefaultParallelismTest {
  @ParameterizedTest
  @CsvSource({"0,1,1,1", "1,1,2,2", "3,1,2,2", "1,1,64,8", "2,2,1,8", "6,3,2,12", "100,100,4,32"})
  void oneMachineGetsATaskForEachCoreAndSeveralGetFourEach(
      int nodes, int machines, int cores, int expected) {
    List<Member> members =
        IntStream.range(0, nodes)
            .mapToObj(it -> new Member("id" + it, "host" + it % machines, it, cores))
            .toList();

    assertThat(DefaultParallelism.on(members)).isEqualTo(expected);
  }
}
