package dev.reprise.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonStateTest {
  private static final BigDecimal COMPOUNDED = new BigDecimal("1.0001").pow(365);

  record Product(BigDecimal rate, BigInteger count) {}

  record Products(List<BigDecimal> rates) {}

  static final class RunningProduct {
    BigDecimal rate = BigDecimal.ONE;
  }

  @Test
  void readsBackNumbersThatAreTooLongForInput() throws Exception {
    var running = new RunningProduct();
    running.rate = running.rate.multiply(COMPOUNDED);

    assertComesBack(RunningProduct.class, running);
    assertComesBack(Product.class, new Product(COMPOUNDED, BigInteger.TEN.pow(2000)));
    assertComesBack(Products.class, new Products(new ArrayList<>(List.of(COMPOUNDED))));
  }

  @Test
  void aCodecThatMayBeGivenInputKeepsTheLimit() throws Exception {
    var codec = new SingleValues<>(Product.class, Format.json());
    byte[] json = codec.encode(new Product(COMPOUNDED, BigInteger.ONE));

    assertThatThrownBy(() -> codec.decode(json)).hasMessageContaining("longer than 1000");
  }

  private static <T> void assertComesBack(Class<T> type, T value) throws Exception {
    Format.Custom<T> state = JsonState.of(type);
    assertThat(state.decode(state.encode(value))).usingRecursiveComparison().isEqualTo(value);
  }
}
