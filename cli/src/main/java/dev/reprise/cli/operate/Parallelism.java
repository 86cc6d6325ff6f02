package dev.reprise.cli.operate;

import dev.reprise.store.manifest.Scaling;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * A value of {@code --parallelism}.
 *
 * @param tasks of each operator, at first if it is to scale by itself; 0 to suit the cluster
 */
record Parallelism(int tasks, @Nullable Scaling scaling) {
  static final Parallelism DEFAULT = new Parallelism(0, null);
  static final String AUTO = " With auto, or bounds such as auto:2-64, it follows the load.";

  private static final Pattern FORM =
      Pattern.compile("(?<tasks>-?\\d{1,9})|auto(?::(?<least>\\d{1,9})-(?<most>\\d{1,9})?)?");

  static final class Converter implements ITypeConverter<Parallelism> {
    @Override
    public Parallelism convert(String text) {
      Matcher form = FORM.matcher(text);
      if (!form.matches()) {
        throw new TypeConversionException("give a number, auto, or bounds such as auto:2-64");
      } else if (form.group("tasks") != null) {
        return new Parallelism(Integer.parseInt(form.group("tasks")), null);
      } else if (form.group("least") == null) {
        return new Parallelism(0, new Scaling(1, Scaling.UNBOUNDED));
      }
      String most = form.group("most");
      var bounds =
          new Scaling(
              Integer.parseInt(form.group("least")),
              most == null ? Scaling.UNBOUNDED : Integer.parseInt(most));
      if (bounds.flaw() != null) {
        throw new TypeConversionException(bounds.flaw());
      }
      return new Parallelism(bounds.least(), bounds);
    }
  }
}
