package dev.reprise.sql.runtime.functions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigDecimal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutValuesTest {
  @ParameterizedTest
  @ValueSource(strings = {"0.5", ".5", "-0.5", "+.25", " 00.10 "})
  void textThatIsCutToTheNumberStopsTheScript(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> comparedWithZero(text))
        .withMessageContaining("would lose its fraction");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".", "0", "0.", "0.0", "1.5", "-.", "0.-5", "0.5.5", "0.5e0", "a.5"})
  void otherTextIsLeftToTheCast(String text) {
    assertThat(comparedWithZero(text)).isSameAs(text);
  }

  private static String comparedWithZero(String text) {
    return CutValues.comparedWith(text, BigDecimal.ZERO, 0, false, 0);
  }
}
