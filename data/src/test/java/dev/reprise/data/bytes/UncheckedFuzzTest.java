package dev.reprise.data.bytes;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.reprise.fixtures.Fuzz;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class UncheckedFuzzTest {
  @Test
  void theFuzzerSeesAnAccessOutOfBoundsThatAReaderSwallows() {
    assumeFalse(Unchecked.ALLOWED);
    for (ThrowingCallable stray :
        List.<ThrowingCallable>of(
            () -> Unchecked.getLong(new byte[7], 0), () -> Unchecked.putByte(new byte[1], -1, 0))) {
      assertThatThrownBy(() ->
              Fuzz.run(
                  1,
                  _ -> {
                    var _ = catchThrowable(stray);
                  }))
          .hasMessageContaining("an unchecked access was out of bounds");
    }
  }
}
