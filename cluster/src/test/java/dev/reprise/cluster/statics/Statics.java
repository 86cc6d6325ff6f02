package dev.reprise.cluster.statics;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import java.io.File;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.TimeZone;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.zip.ZipFile;
import javax.xml.parsers.DocumentBuilderFactory;

/**
 * Uses static fields and the like in many ways. Each way has a class, loaded only if it is used.
 */
public final class Statics implements PipelineDefinition, Function<String, Object> {
  private enum Size {
    SMALL,
    LARGE
  }

  private static final class Constants {
    static final Pattern WORD = Pattern.compile("\\w+");
    static final Map<String, List<BigDecimal>> RATES = Map.of("a", List.of(BigDecimal.TEN));
    static final Duration WAIT = Duration.ofMinutes(1);
    static final DateTimeFormatter DAY = DateTimeFormatter.ofPattern("yyyy-MM-dd");
    static final StateField<?> TOTAL = StateField.total("total", Aggregate.<String>count());

    static Object all() {
      return List.of(WORD.matcher("a").matches(), RATES, WAIT, DAY, TOTAL, Size.values());
    }
  }

  private static final class Containers {
    static final long[][] TABLE = {{1, 2}, {300, 400}};
    static final Set<String> SEEN = new HashSet<>();
    static final Map<String, List<String>> NESTED = Map.of("a", new ArrayList<>());
    static final Containers ONE = new Containers();
    static final IntSupplier NEXT = counter(new int[1]);
    int count;

    private static IntSupplier counter(int[] cell) {
      return () -> cell[0]++;
    }
  }

  @SuppressWarnings("ImmutableEnumChecker")
  private enum Singleton {
    ONE;
    int count;
  }

  private static final class Variable {
    static int count;
  }

  private static final class Opaque {
    static final AtomicLong COUNT = new AtomicLong();
  }

  private static final class Subclassed {
    @SuppressWarnings("serial")
    static final List<String> SEEN = new ArrayList<>() {};
  }

  private static final class Dated {
    static final long START = System.currentTimeMillis();
  }

  private static final class Drawn {
    static final String ID = ((Supplier<UUID>) UUID::randomUUID).get().toString();
  }

  private static final class Configured {
    static final String SETTING = String.valueOf(new Configured());

    @Override
    public String toString() {
      return "" + new File("settings").exists();
    }
  }

  private static final class Scanned {
    static final boolean FOUND = look();

    static boolean look() {
      try (var _ = new Scanner(Path.of("settings"), UTF_8)) {
        return true;
      } catch (IOException _) {
        return false;
      }
    }
  }

  private static final class Unzipped {
    static final boolean FOUND = look();

    static boolean look() {
      try (var _ = new ZipFile("settings")) {
        return true;
      } catch (IOException _) {
        return false;
      }
    }
  }

  private static final class Parsed {
    static final boolean FOUND = look();

    static boolean look() {
      try {
        return DocumentBuilderFactory.newDefaultInstance()
            .newDocumentBuilder()
            .parse("settings")
            .hasChildNodes();
      } catch (Exception _) {
        return false;
      }
    }
  }

  private static final class Pooled {
    static Object start() {
      return List.of(CompletableFuture.runAsync(() -> {}));
    }
  }

  private static final class Broken {
    static final int NUMBER = Integer.parseInt("none");
  }

  @Override
  public void define(Pipeline pipeline) {}

  @Override
  public Object apply(String way) {
    return switch (way) {
      case "constants" -> Constants.all();
      case "reads" -> Containers.TABLE[1][1] + Containers.SEEN.size();
      case "clockInAnEvent" -> System.currentTimeMillis();
      case "array" -> Containers.TABLE[1][1]++;
      case "set" -> Containers.SEEN.add(way);
      case "nested" -> Containers.NESTED.get("a").add(way);
      case "field" -> Containers.ONE.count++;
      case "captured" -> Containers.NEXT.getAsInt();
      case "enum" -> Singleton.ONE.count++;
      case "variable" -> Variable.count++;
      case "opaque" -> Opaque.COUNT.incrementAndGet();
      case "subclass" -> Subclassed.SEEN.add(way);
      case "clock" -> Dated.START;
      case "random" -> Drawn.ID;
      case "file" -> Configured.SETTING;
      case "scanner" -> Scanned.FOUND;
      case "zip" -> Unzipped.FOUND;
      case "xml" -> Parsed.FOUND;
      case "property" -> System.setProperty("seen", way);
      case "thread" -> Thread.ofVirtual().unstarted(() -> {});
      case "pool" -> Pooled.start();
      case "zone" -> {
        TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
        yield way;
      }
      case "broken" -> {
        try {
          yield Broken.NUMBER;
        } catch (ExceptionInInitializerError e) {
          yield e;
        }
      }
      default -> throw new IllegalArgumentException(way);
    };
  }
}
