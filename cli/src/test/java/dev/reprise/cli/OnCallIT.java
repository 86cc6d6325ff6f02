package dev.reprise.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.LongValue;
import com.sun.jdi.ObjectReference;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.EventSet;
import dev.reprise.cli.terminal.Exit;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's commands, on what a real node recorded of parcel-eta's buggy version. */
class OnCallIT {
  private static final Path BUGGY =
      Shell.REPOSITORY.resolve("examples/parcel-eta-bug/target/parcel-eta-bug.jar");

  /** The third scan was overtaken by the second, which skews the pace for the fourth. */
  private static final String SCANS =
      Stream.of("1,P,1000", "2,P,9000", "3,P,5000", "4,Q,9500")
          .map(it ->
              "{\"scan_id\":%s,\"parcel\":\"%s\",\"ts\":%s,\"depot\":\"D\",\"dest\":\"E\",\"status\":\"ARRIVED\",\"hops_left\":1,\"weight_g\":1,\"scanner\":\"unread\"}\n"
                  .formatted((Object[]) it.split(",", -1)))
          .collect(joining());

  @TempDir static Path dir;
  private static Shell shell;

  @BeforeAll
  static void recordTraceAndFetch() throws Exception {
    shell = new Shell(dir);
    Files.writeString(Files.createDirectory(dir.resolve("scans")).resolve("a.jsonl"), SCANS);
    try {
      shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
      shell.ok(
          "submit",
          BUGGY,
          "--name=eta",
          "--parallelism=1",
          "--wait",
          "--in=scans=scans",
          "--out=estimates=e",
          "--out=stalled=s",
          "--out=lanes=l");
    } finally {
      shell.run("cluster", "down", "--dir", "cluster");
    }
    String id =
        shell
            .ok("find", "eta", "--field", "scanId=4", "--at", "1m ago", "--json")
            .json()
            .getFirst()
            .get("id")
            .asText();
    List<String> trace = shell.ok("trace", "eta", id).out().lines().toList();
    assertThat(trace).anyMatch(it -> it.contains("state written") && it.contains("pace_ms"));
    shell.ok((Object[]) trace.getLast().strip().substring("reprise ".length()).split(" ", -1));
  }

  @Test
  void aFixIsDiffedTriedAndKept() throws Exception {
    assertThat(shell.run("replay", "eta.bundle", "--code", Shell.PARCEL_ETA).exitedWith(1).out())
        .contains("estimate to estimates: 2 changed (eta 2)", "which the bundle was fetched for");
    assertThat(
            shell
                .run("try", "eta", "--code", Shell.PARCEL_ETA, "--json")
                .exitedWith(1)
                .json()
                .getFirst()
                .at("/changes/changed")
                .asInt())
        .isEqualTo(2);
    assertThat(
            shell
                .ok(
                    "keep",
                    "eta.bundle",
                    "--code",
                    Shell.PARCEL_ETA,
                    "--project",
                    ".",
                    "--name",
                    "pace")
                .out())
        .contains("kept 2 events");
    assertThat(
            shell
                .ok("show", "src/test/resources/incidents/pace.bundle")
                .json()
                .getLast()
                .at("/input/scan_id")
                .asInt())
        .isEqualTo(4);
  }

  @Test
  void whatIsInNoOutputIsLookedForInTheInputs() throws Exception {
    Shell.Result result = shell.run("find", "eta", "--match", "unread").exitedWith(Exit.NOT_FOUND);

    assertThat(result.out()).isEmpty();
    assertThat(result.err()).contains("scans.0.a1.e1.n3", "-> track,lanes");
  }

  @Test
  @Timeout(300)
  void aDebuggersFirstBreakpointIsHitByTheChosenEvent() throws Exception {
    int port;
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    Process replay = shell.command("replay", "eta.bundle", "--break", "2", "--port", port).start();
    try {
      assertThat(
              replay
                  .errorReader()
                  .lines()
                  .filter(it -> it.startsWith("Stopped"))
                  .findFirst()
                  .orElseThrow())
          .contains("estimate.0.a1.e1.n2", "127.0.0.1:" + port);
      VirtualMachine vm = attach(port);
      var pace = vm.classesByName("dev.reprise.examples.parceleta.Pace").getFirst();
      vm.eventRequestManager()
          .createBreakpointRequest(pace.methodsByName("after").getFirst().location())
          .enable();
      BreakpointEvent hit = null;
      while (hit == null) {
        EventSet events = vm.eventQueue().remove();
        hit =
            events.stream()
                .filter(BreakpointEvent.class::isInstance)
                .map(BreakpointEvent.class::cast)
                .findAny()
                .orElse(null);
        if (hit == null) {
          events.resume();
        }
      }
      var step = (ObjectReference) hit.thread().frame(0).getArgumentValues().getFirst();
      assertThat(((LongValue) step.getValue(step.referenceType().fieldByName("scanId"))).value())
          .isEqualTo(3);
      vm.dispose();
      assertThat(replay.waitFor()).isZero();
    } finally {
      replay.destroy();
    }
  }

  private static VirtualMachine attach(int port) throws Exception {
    var connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(it -> it.transport().name().equals("dt_socket"))
            .findAny()
            .orElseThrow();
    var arguments = connector.defaultArguments();
    arguments.get("hostname").setValue("127.0.0.1");
    arguments.get("port").setValue(String.valueOf(port));
    while (true) {
      try {
        return connector.attach(arguments);
      } catch (ConnectException _) {
        Thread.sleep(50); // The note comes just before the agent listens.
      }
    }
  }
}
