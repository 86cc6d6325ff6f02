package dev.reprise.replay.describe;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.NumericNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** A number with a point or an exponent, which keeps its text: so 0.0, -0.0 and 0.00 all differ. */
final class PrintedNumber extends NumericNode {
  private static final long serialVersionUID = 1;

  private final String text;
  private final BigDecimal value;

  PrintedNumber(String text, BigDecimal value) {
    this.text = text;
    this.value = value;
  }

  @Override
  public JsonToken asToken() {
    return JsonToken.VALUE_NUMBER_FLOAT;
  }

  @Override
  public JsonParser.NumberType numberType() {
    return JsonParser.NumberType.BIG_DECIMAL;
  }

  @Override
  public boolean isFloatingPointNumber() {
    return true;
  }

  @Override
  public Number numberValue() {
    return value;
  }

  @Override
  public int intValue() {
    return value.intValue();
  }

  @Override
  public long longValue() {
    return value.longValue();
  }

  @Override
  public double doubleValue() {
    return Double.parseDouble(text);
  }

  @Override
  public BigDecimal decimalValue() {
    return value;
  }

  @Override
  public BigInteger bigIntegerValue() {
    return DecimalNode.valueOf(value).bigIntegerValue();
  }

  @Override
  public boolean canConvertToInt() {
    return DecimalNode.valueOf(value).canConvertToInt();
  }

  @Override
  public boolean canConvertToLong() {
    return DecimalNode.valueOf(value).canConvertToLong();
  }

  @Override
  public String asText() {
    return text;
  }

  @Override
  public void serialize(JsonGenerator out, SerializerProvider provider) throws IOException {
    out.writeNumber(text);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PrintedNumber it && text.equals(it.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }
}
