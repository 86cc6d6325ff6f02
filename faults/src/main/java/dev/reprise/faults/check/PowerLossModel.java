package dev.reprise.faults.check;

import dev.reprise.faults.rig.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Works out from the nodes' system calls what a power cut could have taken at each moment, on the
 * weakest file system that POSIX allows: a file's bytes last only after its fsync, and a name only
 * after its directory's. Killing a process cannot show this, since the page cache survives it.
 */
public final class PowerLossModel {
  private static final String CALLS =
      "write,writev,pwrite64,pwritev,fsync,fdatasync,link,linkat,rename,renameat,renameat2,mkdir,mkdirat";
  private static final Pattern CALL =
      Pattern.compile("(\\d+)\\.(\\d{6}) (\\w+)\\((.*)\\) += \\d+ <(\\d+)\\.(\\d{6})>");
  private static final Pattern DESCRIPTOR = Pattern.compile("^\\d+<([^>]*)>");
  private static final Pattern QUOTED = Pattern.compile("\"([^\"]*)\"");

  /** A call that succeeded. Times are in microseconds. */
  private record Call(long start, long end, String name, List<Path> paths) {
    boolean isSync() {
      return name.endsWith("sync");
    }

    /** Others may see a change as soon as its call starts, but a sync counts only once it ends. */
    long effectiveAt() {
      return isSync() ? end : start;
    }
  }

  private final Path root;
  private final Map<Path, List<Path>> needs;
  private final Findings findings;
  private final Map<Path, Long> unsyncedBytes = new HashMap<>();
  private final Map<Path, Long> unsyncedNames = new HashMap<>();
  private final Set<Path> written = new HashSet<>();
  private final Set<Path> named = new HashSet<>();

  /**
   * @param root the folder that holds the store and the outputs
   * @param needs for a file, the files that must be durable before it appears
   */
  public PowerLossModel(Path root, Map<Path, List<Path>> needs, Findings findings) {
    this.root = root;
    this.needs = needs;
    this.findings = findings;
  }

  /** The words that make a command leave its traces in a folder. */
  public static List<String> tracer(Path traces) {
    String options =
        "strace -ff --seccomp-bpf -qq -ttt -T -y -s 0 -e signal=none -e trace=" + CALLS;
    return Stream.concat(Stream.of(options.split(" ")), Stream.of("-o", traces + "/thread"))
        .toList();
  }

  public void check(Path traces) throws IOException {
    List<Call> calls = new ArrayList<>();
    for (Path file : Machine.tree(traces)) {
      if (Files.isRegularFile(file)) {
        Files.readAllLines(file).forEach(line -> parse(line, calls));
      }
    }
    calls.sort(Comparator.comparingLong(Call::effectiveAt));
    calls.forEach(this::apply);
    needs.keySet().stream()
        .filter(file -> !named.contains(file))
        .forEach(file -> findings.broke(Promise.DURABLE, "no traced call made " + file));
  }

  private void parse(String line, List<Call> calls) {
    Matcher call = CALL.matcher(line);
    if (!call.matches()) {
      return;
    }
    String name = call.group(3);
    Pattern paths = name.contains("write") || name.contains("sync") ? DESCRIPTOR : QUOTED;
    List<Path> files =
        paths.matcher(call.group(4)).results().map(path -> Path.of(path.group(1))).toList();
    if (!files.isEmpty() && (name.contains("sync") || files.getLast().startsWith(root))) {
      long start = Long.parseLong(call.group(1) + call.group(2));
      calls.add(
          new Call(start, start + Long.parseLong(call.group(5) + call.group(6)), name, files));
    }
  }

  private void apply(Call call) {
    Path path = call.paths().getLast();
    if (call.isSync()) {
      unsyncedBytes.computeIfPresent(path, (_, since) -> since <= call.start() ? null : since);
      unsyncedNames
          .entrySet()
          .removeIf(
              name -> path.equals(name.getKey().getParent()) && name.getValue() <= call.start());
    } else if (call.name().contains("write")) {
      written.add(path);
      unsyncedBytes.put(path, call.start());
    } else if (call.name().startsWith("mkdir")) {
      unsyncedNames.put(path, call.start());
    } else {
      appear(call.paths().getFirst(), path, call.start());
    }
  }

  private void appear(Path from, Path file, long at) {
    if (unsyncedBytes.containsKey(from)) {
      findings.broke(Promise.DURABLE, file + " appeared before its bytes were synced");
    }
    if (written.contains(from) || named.contains(from)) {
      named.add(file);
    }
    unsyncedNames.put(file, at);
    for (Path needed : needs.getOrDefault(file, List.of())) {
      for (Path name = needed; name != null; name = name.getParent()) {
        if (unsyncedNames.containsKey(name)) {
          findings.broke(
              Promise.DURABLE, file + " appeared while a power cut could still take " + name);
        }
      }
    }
  }
}
