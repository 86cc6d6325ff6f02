package dev.reprise.bench.traffic;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Source;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives {@link Traffic} as JSON Lines, at its {@link Pace}. The URL is {@code
 * generated://PARTITIONS/RATE/ACCOUNTS/PACE-FILE}, and every node needs a copy of that file.
 */
public final class Generated implements Connector {
  private static final int READ_BYTES = 64 << 10;
  private static final long PACE_MILLIS = 5_000;

  public static String url(Traffic traffic, Path pace) {
    return "generated://%s/%s/%s%s"
        .formatted(traffic.partitions(), traffic.rate(), traffic.accounts(), pace.toAbsolutePath());
  }

  public static Traffic traffic(String url) {
    String[] parts = url.replaceFirst("^generated://", "").split("/", 4);
    return new Traffic(
        Integer.parseInt(parts[0]), Double.parseDouble(parts[1]), Long.parseLong(parts[2]));
  }

  @Override
  public String scheme() {
    return "generated";
  }

  @Override
  public Source source(Address address) {
    return new Scans(traffic(address.place()), Path.of("/" + address.place().split("/", 4)[3]));
  }

  private static final class Scans implements Source {
    private final Traffic traffic;
    private final Path paceFile;
    private final List<String> names;
    private final StringBuilder text = new StringBuilder();
    private Pace pace = new Pace(List.of());
    private long paceReadAt;

    Scans(Traffic traffic, Path paceFile) {
      this.traffic = traffic;
      this.paceFile = paceFile;
      names = IntStream.range(0, traffic.partitions()).mapToObj(Integer::toString).toList();
    }

    @Override
    public boolean bounded() {
      return false;
    }

    @Override
    public List<Partition> plan() {
      return names.stream().map(name -> new Partition(name, Cursor.START, 0)).toList();
    }

    @Override
    public List<String> discover() {
      return names;
    }

    @Override
    public Reader open(Partition partition, Cursor from) {
      int index = Integer.parseInt(partition.name());
      return new Reader() {
        private long next = from.offset();

        @Override
        public Status read(int limit, Receiver into) throws IOException {
          long arrived = arrived();
          if (arrived > Traffic.START_MILLIS) {
            next = Math.max(next, traffic.accounts()); // The rest are never opened.
          }
          text.setLength(0);
          for (int count = 0;
              count < limit && text.length() < READ_BYTES && has(arrived);
              count++) {
            write(index, next++);
          }
          if (!text.isEmpty()) {
            into.lines(text.toString().getBytes(ISO_8859_1), 0, text.length());
          }
          return has(arrived) ? Status.MORE : Status.WAITING;
        }

        private boolean has(long arrived) {
          return next < traffic.accounts() || traffic.time(next) < arrived;
        }

        @Override
        public Cursor cursor() {
          return new Cursor(next, "");
        }
      };
    }

    private long arrived() throws IOException {
      long now = System.currentTimeMillis();
      if (now - paceReadAt > PACE_MILLIS) {
        pace = Pace.read(paceFile);
        paceReadAt = now;
      }
      return pace.arrived(now);
    }

    private void write(int partition, long number) {
      boolean opens = number < traffic.accounts();
      long parcel = opens ? 0 : traffic.parcel(partition, number);
      int hop = opens ? 0 : traffic.hop(number);
      text.append("{\"scan_id\":")
          .append(number * traffic.partitions() + partition + 1_000_000_000_000L)
          .append(",\"parcel\":\"HG")
          .append(parcel + Tracking.FIRST_PARCEL)
          .append("\",\"ts\":")
          .append(traffic.time(number))
          .append(",\"depot\":\"D")
          .append(Traffic.depot(parcel, hop))
          .append("\",\"dest\":\"D")
          .append(Traffic.depot(parcel, Traffic.SCANS_A_PARCEL - 1))
          .append(opens ? "\",\"status\":\"OPENED" : "\",\"status\":\"IN_TRANSIT")
          .append("\",\"hops_left\":")
          .append(Traffic.SCANS_A_PARCEL - 1 - hop)
          .append(",\"weight_g\":")
          .append(Traffic.grams(parcel, hop))
          .append(",\"account\":")
          .append(traffic.account(partition, number))
          .append("}\n");
    }
  }
}
