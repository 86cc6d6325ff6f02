package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Units;
import dev.reprise.client.Job;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads {@code --epoch}, which is a duration or {@code auto}. */
public final class EpochTime implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    try {
      return text.equals("auto") ? Job.EPOCH_BY_WORK : Units.duration(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
