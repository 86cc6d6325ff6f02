package dev.reprise.faults.inject;

import static dev.reprise.faults.inject.Fault.Need.NETWORK;
import static dev.reprise.faults.inject.Fault.Need.S3;
import static dev.reprise.faults.inject.Fault.PRESSURE;

import dev.reprise.faults.inject.Stage.Role;
import dev.reprise.faults.rig.StoreProxy;
import dev.reprise.faults.rig.StoreRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** An S3 store that is slow, unreliable or out of reach. */
final class StoreFaults {
  private StoreFaults() {}

  static List<Fault> all() {
    List<Fault> faults = new ArrayList<>();
    faults.add(everywhere("slow store", StoreFaults::delay).costing(PRESSURE));
    faults.add(everywhere("slow log uploads", StoreFaults::delayLogs).costing(PRESSURE));
    faults.add(everywhere("unreliable store", StoreFaults::misbehave).costing(PRESSURE));
    faults.add(everywhere("store down", request -> request.refuse(503, "ServiceUnavailable")));
    for (Role role : Role.values()) {
      faults.add(
          Fault.of("cut " + role + " from the store", stage -> cutOff(stage, role), S3, NETWORK));
    }
    return faults;
  }

  private static Fault everywhere(String name, StoreProxy.Interceptor interceptor) {
    return Fault.of(
        name,
        stage -> {
          stage.strike(stage.cluster.all());
          stage.cluster.proxy().intercept(interceptor);
          stage.sleep(4_000, 10_000);
        },
        S3);
  }

  private static void delay(StoreRequest request) throws IOException, InterruptedException {
    Thread.sleep(ThreadLocalRandom.current().nextInt(50, 700));
    request.pass();
  }

  /** Logs end up well behind their epoch's commit, on both sides of the deadline for a gap. */
  private static void delayLogs(StoreRequest request) throws IOException, InterruptedException {
    if (request.method().equals("PUT") && request.target().contains("/LOG-")) {
      Thread.sleep(ThreadLocalRandom.current().nextInt(300, 2_000));
    }
    request.pass();
  }

  private static void misbehave(StoreRequest request) throws IOException, InterruptedException {
    switch (ThreadLocalRandom.current().nextInt(25)) {
      case 0 -> request.refuse(503, "SlowDown");
      case 1 -> request.refuse(409, "ConditionalRequestConflict");
      case 2 -> request.forward();
      case 3 -> {
        request.forward();
        request.refuse(500, "InternalError");
      }
      case 4 -> {
        // The write lands after its sender has been told that it failed.
        request.refuse(500, "InternalError");
        Thread.startVirtualThread(() -> forwardLater(request));
      }
      default -> request.pass();
    }
  }

  private static void forwardLater(StoreRequest request) {
    try {
      Thread.sleep(ThreadLocalRandom.current().nextInt(2_000));
      request.forward();
    } catch (IOException | InterruptedException e) {
      // Then it never lands, which is as fair.
    }
  }

  private static void cutOff(Stage stage, Role role) throws IOException, InterruptedException {
    int node = stage.pick(role);
    stage.strike(node);
    stage.cluster.network().drop(stage.cluster.network().hub(), node);
    stage.linger();
  }
}
