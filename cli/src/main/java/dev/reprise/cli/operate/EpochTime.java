package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Units;
import dev.reprise.client.Job;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads {@code --epoch}, which is a duration or {@code auto}. */
public final class EpochTime implements ITypeConverter<Duration> {
  /** What {@code --epoch} comes to beside {@code --freshness}, which implies {@code auto}. */
  public static @Nullable Duration beside(@Nullable Duration freshness, @Nullable Duration epoch) {
    if (freshness == null) {
      return epoch;
    }
    if (epoch != null && !epoch.equals(Job.EPOCH_BY_WORK)) {
      throw new IllegalArgumentException(
          "--freshness chooses the time between commits, so leave out --epoch");
    }
    return Job.EPOCH_BY_WORK;
  }

  @Override
  public Duration convert(String text) {
    try {
      return text.equals("auto") ? Job.EPOCH_BY_WORK : Units.duration(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
