package dev.reprise.cli;

import dev.reprise.cli.incident.AuditCommand;
import dev.reprise.cli.incident.CapturesCommand;
import dev.reprise.cli.incident.FetchCommand;
import dev.reprise.cli.incident.FindCommand;
import dev.reprise.cli.incident.KeepCommand;
import dev.reprise.cli.incident.RepairCommand;
import dev.reprise.cli.incident.ShowCommand;
import dev.reprise.cli.incident.StateCommand;
import dev.reprise.cli.incident.TraceCommand;
import dev.reprise.cli.incident.TryCommand;
import dev.reprise.cli.operate.AccessLogCommand;
import dev.reprise.cli.operate.AnswerCommand;
import dev.reprise.cli.operate.ApplyCommand;
import dev.reprise.cli.operate.BackupCommand;
import dev.reprise.cli.operate.CancelCommand;
import dev.reprise.cli.operate.CheckCommand;
import dev.reprise.cli.operate.DeadLetterCommand;
import dev.reprise.cli.operate.DrainCommand;
import dev.reprise.cli.operate.ForkCommand;
import dev.reprise.cli.operate.HoldCommand;
import dev.reprise.cli.operate.LevelCommand;
import dev.reprise.cli.operate.NodesCommand;
import dev.reprise.cli.operate.PurgeCommand;
import dev.reprise.cli.operate.RescaleCommand;
import dev.reprise.cli.operate.RestoreCommand;
import dev.reprise.cli.operate.ResumeCommand;
import dev.reprise.cli.operate.RotateSecretCommand;
import dev.reprise.cli.operate.StatusCommand;
import dev.reprise.cli.operate.StopCommand;
import dev.reprise.cli.operate.SubmitCommand;
import dev.reprise.cli.operate.TokenCommand;
import dev.reprise.cli.operate.UpgradeCommand;
import dev.reprise.cli.operate.WaitCommand;
import dev.reprise.cli.sql.SqlCommand;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.cli.terminal.Units;
import dev.reprise.host.SpareCarriers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.TimeParser;
import dev.reprise.store.NotPermitted;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code reprise} command: parses the arguments, and turns failures into exit codes. */
@Command(
    name = "reprise",
    description = "A stateful stream processor whose incidents replay byte for byte.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "",
      "Exit codes: 0 done or identical, 1 diverged, 2 bad usage, 3 cannot verify, 4 failed.",
      "New here? Run: reprise demo"
    })
public final class Reprise {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          NewCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          NodesCommand.class,
          DrainCommand.class,
          LevelCommand.class,
          TokenCommand.class,
          RotateSecretCommand.class,
          AccessLogCommand.class,
          CheckCommand.class,
          SqlCommand.class,
          SubmitCommand.class,
          ApplyCommand.class,
          StatusCommand.class,
          ConsoleCommand.class,
          WaitCommand.class,
          UpgradeCommand.class,
          ForkCommand.class,
          DeadLetterCommand.class,
          AnswerCommand.class,
          StopCommand.class,
          ResumeCommand.class,
          CancelCommand.class,
          RescaleCommand.class,
          CapturesCommand.class,
          FindCommand.class,
          TraceCommand.class,
          StateCommand.class,
          FetchCommand.class,
          ShowCommand.class,
          ReplayCommand.class,
          KeepCommand.class,
          TryCommand.class,
          RepairCommand.class,
          AuditCommand.class,
          HoldCommand.class,
          PurgeCommand.class,
          BackupCommand.class,
          RestoreCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  public static void main(String[] args) {
    Terminal.claimStandardOutput();
    SpareCarriers.provide();
    System.exit(run(args));
  }

  /** Returns the exit code. */
  static int run(String... args) {
    if (args.length > 0 && args[0].equals("help")) {
      return run(
          Stream.concat(Arrays.stream(args).skip(1), Stream.of("--help")).toArray(String[]::new));
    }
    try {
      return commandLine(args.length == 0 ? "" : args[0]).execute(args);
    } catch (Throwable e) { // Left to the JVM, this would exit with 1, which means "diverged".
      return report(e);
    }
  }

  /** Knows only the named command, if there is one, since each takes time to load. */
  static CommandLine commandLine(String name) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(command -> command.getAnnotation(Command.class).name().equals(name))
            .toList();
    var line = new CommandLine(new Reprise());
    (named.isEmpty() ? COMMANDS : named).forEach(line::addSubcommand);
    line.setOut(Terminal.writer())
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(26)
        .setSeparator("=")
        .registerConverter(Duration.class, converter(Units::duration))
        .registerConverter(Units.Size.class, converter(Units::size))
        .registerConverter(
            Instant.class,
            converter(text -> TimeParser.parse(text, Clock.system(ZoneId.systemDefault()))))
        .setParameterExceptionHandler((e, args) -> misused(e))
        .setExecutionExceptionHandler((e, command, parsed) -> report(e));
    line.getCommandSpec()
        .version("reprise " + Reprise.class.getPackage().getImplementationVersion());
    return line;
  }

  /** A file of the checkout or release that this command was started from. */
  static Path inHome(String name) {
    String home = System.getProperty("reprise.home");
    if (home == null) {
      throw new IllegalArgumentException(
          "start this command through the reprise script, not with java -jar");
    }
    return Path.of(home, name);
  }

  static <T> ITypeConverter<T> converter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  private static int misused(ParameterException e) {
    CommandLine command = e.getCommandLine();
    if (!command.getSubcommands().isEmpty() && !(e instanceof UnmatchedArgumentException)) {
      command.usage(System.err);
      return Exit.USAGE;
    }
    Terminal.note("reprise: " + e.getMessage());
    UnmatchedArgumentException.printSuggestions(e, System.err);
    Terminal.note("See: " + command.getCommandSpec().qualifiedName() + " --help");
    return Exit.USAGE;
  }

  static int report(Throwable failure) {
    return switch (failure) {
      case UncheckedIOException e when e.getCause() != null -> report(e.getCause());
      case IllegalArgumentException e -> complain(e.getMessage(), Exit.USAGE);
      case Exception e when NotPermitted.caused(e) -> complain(e.getMessage(), Exit.USAGE);
      case CannotVerify e -> complain(e.getMessage(), Exit.CANNOT_VERIFY);
      // Without a reason, its message is only the file's name.
      case FileSystemException e when e.getReason() == null ->
          complain(e.getMessage() + ": " + inWords(e), Exit.FAILED);
      case IOException e -> complain(e.getMessage(), Exit.FAILED);
      default -> {
        Terminal.note("reprise: this is a bug in Reprise; please report it with the lines below.");
        failure.printStackTrace(System.err);
        yield Exit.FAILED;
      }
    };
  }

  /** Turns {@code NoSuchFileException} into "no such file". */
  private static String inWords(Exception e) {
    return e.getClass()
        .getSimpleName()
        .replace("Exception", "")
        .replaceAll("\\B([A-Z])", " $1")
        .toLowerCase(Locale.ROOT);
  }

  private static int complain(@Nullable String message, int code) {
    Terminal.note("reprise: " + message);
    return code;
  }
}
