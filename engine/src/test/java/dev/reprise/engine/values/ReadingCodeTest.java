package dev.reprise.engine.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.record.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Where there is a proof, a witness finds no change either. Each lambda has a host of its own. */
@SuppressWarnings({"NullAway", "EqualsHashCode", "CollectionIncompatibleType", "serial"})
class ReadingCodeTest {
  private static final Set<Object> KEPT = new HashSet<>();

  static class Place {
    String city = "Oslo";
    int asked;

    String city() {
      return city;
    }
  }

  static class CountingPlace extends Place {
    @Override
    String city() {
      return city + asked++;
    }
  }

  static class Hashed {
    int hash;

    @Override
    public int hashCode() {
      return ++hash;
    }
  }

  static class Order {
    String id = "a";
    int asked;
    int[] numbers = {1};
    Place place = new Place();
    Hashed hashed = new Hashed();
    List<Place> stops = new ArrayList<>(List.of(new Place()));
    Map<String, Integer> marks = new HashMap<>();
    Set<String> tags = new HashSet<>(Set.of("a"));
    Supplier<String> supplier = () -> "" + asked++;

    String getId() {
      return id;
    }

    String countedId() {
      asked++;
      return id;
    }
  }

  static class CountingOrder extends Order {
    @Override
    String getId() {
      return countedId();
    }
  }

  private static Order order(Random random) {
    Order order = random.nextInt(6) == 0 ? new CountingOrder() : new Order();
    switch (random.nextInt(9)) {
      case 0 -> order.place = new CountingPlace();
      case 1 -> order.place = null;
      case 2 -> order.marks = new LinkedHashMap<>(4, 1, true);
      case 3 -> order.stops.set(0, new CountingPlace());
      case 4 -> {
        order.tags = new TreeSet<>((_, _) -> order.asked++);
        order.tags.add("a");
      }
      case 5 ->
          order.stops =
              new ArrayList<>() {
                @Override
                public boolean isEmpty() {
                  return order.asked++ > 0;
                }
              };
      default -> {}
    }
    order.marks.put("a", 1);
    order.marks.put("b", 2);
    return order;
  }

  private interface Host {
    Function<Order, Object> function();
  }

  /** Returns for how many of the records the function was proved to change nothing. */
  private static int proved(Host host) {
    Predicate<Object> proof = ReadingCode.proofFor(host.function(), Order.class, String.class);
    var random = new Random(1);
    int proved = 0;
    for (int i = 0; proof != null && i < 200; i++) {
      Order order = order(random);
      if (proof.test(order)) {
        proved++;
        Witness witness = Witness.of(new PartReaders(Rule.CURRENT, true), order, 1000);
        try {
          assertThat(host.function().apply(order)).isNotNull();
        } catch (NullPointerException _) {
          assertThat(order.place).isNull();
        }
        assertThat(witness.provesUnchanged()).isTrue();
      }
    }
    return proved;
  }

  @Test
  void readersAreProvedForTheRecordsThatHideNoCodeFromThem() {
    List<Host> readers =
        List.of(
            new Host() {
              @Override
              public Function<Order, Object> function() {
                return Order::getId;
              }
            },
            new Host() {
              @Override
              public Function<Order, Object> function() {
                return it -> it.place.city() + "/" + it.numbers[0];
              }
            },
            new Host() {
              @Override
              public Function<Order, Object> function() {
                return it -> it.stops.isEmpty();
              }
            },
            new Host() {
              @Override
              public Function<Order, Object> function() {
                return it -> it.marks.getOrDefault("a", 0) == 1 && it.tags.contains(it.id);
              }
            });
    assertThat(readers).allSatisfy(it -> assertThat(proved(it)).isBetween(100, 199));
  }

  @Test
  void whatMayChangeOrKeepARecordHasNoProof() {
    List<Host> others =
        List.of(
            new Host() {
              @Override
              public Function<Order, Object> function() {
                return Order::countedId;
              }
            },
            new Host() {
              @Override
              public Function<Order, Object> function() {
                return it -> it.numbers[0]++;
              }
            },
            new Host() {
              @Override
              public Function<Order, Object> function() {
                return it -> it.supplier.get();
              }
            },
            new Host() {
              @Override
              public Function<Order, Object> function() {
                return it -> it.marks.remove("a");
              }
            },
            new Host() {
              @Override
              public Function<Order, Object> function() {
                return it -> it.stops.get(0).city();
              }
            },
            new Host() {
              @Override
              public Function<Order, Object> function() {
                return it -> it.tags.contains(it.hashed);
              }
            },
            new Host() {
              @Override
              public Function<Order, Object> function() {
                return it -> KEPT.add(it);
              }
            },
            new Host() {
              @Override
              public Function<Order, Object> function() {
                return it -> "" + it;
              }
            },
            new Host() {
              @Override
              public Function<Order, Object> function() {
                return it -> it.stops.stream().map(Place::city).toList();
              }
            },
            new Host() {
              @Override
              public Function<Order, Object> function() {
                return Math.abs(1) > 1 ? Order::getId : Order::countedId;
              }
            });
    assertThat(others).allSatisfy(it -> assertThat(proved(it)).isZero());
  }

  @Test
  void anEmptyHashTableShowsAChangeThatWasUndone() {
    var readers = new PartReaders(Rule.CURRENT, true);
    Set<String> set = new HashSet<>();
    assertThat(Witness.of(readers, set, 1000).provesUnchanged()).isTrue();
    Witness witness = Witness.of(readers, set, 1000);
    set.add("a");
    set.clear();
    assertThat(witness.provesUnchanged()).isFalse();
  }
}
