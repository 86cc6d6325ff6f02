package dev.reprise.store.manifest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A history's epochs, of which there may be a million. The list is immutable and divided into
 * pages, so a change copies only the pages that it touches, and a search skips those whose {@link
 * EpochDigest} rules them out.
 */
public final class EpochTable extends AbstractList<Epoch> implements RandomAccess {
  /** A power of ten, so that the names of a page's objects have a prefix of their own. */
  public static final int PAGE_EPOCHS = 1_000;

  /** Smaller pages are stored as JSON that a person can read. */
  private static final int LEAST_TO_PACK = 100;

  private final List<EpochPage> pages;

  /** The index of each page's first row, and then the size. */
  private final int[] starts;

  private EpochTable(List<EpochPage> pages) {
    this.pages = pages;
    starts = new int[pages.size() + 1];
    for (int i = 0; i < pages.size(); i++) {
      starts[i + 1] = starts[i] + pages.get(i).digest.count();
    }
  }

  static EpochTable from(List<Epoch> epochs) {
    return epochs instanceof EpochTable table ? table : new EpochTable(paged(epochs));
  }

  private static List<EpochPage> paged(List<Epoch> epochs) {
    List<EpochPage> pages = new ArrayList<>();
    int from = 0;
    for (int to = 1; to <= epochs.size(); to++) {
      if (to == epochs.size()
          || pageOf(epochs.get(to).number()) != pageOf(epochs.get(from).number())) {
        pages.add(new EpochPage(List.copyOf(epochs.subList(from, to))));
        from = to;
      }
    }
    return pages;
  }

  public static long pageOf(long epoch) {
    return epoch / PAGE_EPOCHS;
  }

  @Override
  public int size() {
    return starts[pages.size()];
  }

  @Override
  public Epoch get(int index) {
    int found = Arrays.binarySearch(starts, index);
    int page = found >= 0 ? found : -found - 2;
    return pages.get(page).rows().get(index - starts[page]);
  }

  Optional<Epoch> find(long number) {
    int page = firstAtLeast(number, pages.size(), i -> pages.get(i).digest.last());
    if (page == pages.size() || number < pages.get(page).digest.first()) {
      return Optional.empty();
    }
    List<Epoch> rows = pages.get(page).rows();
    return Optional.of(rows.get(firstAtLeast(number, rows.size(), i -> rows.get(i).number())))
        .filter(it -> it.number() == number);
  }

  private static int firstAtLeast(long wanted, int count, IntToLongFunction rising) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (rising.applyAsLong(middle) < wanted) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public Stream<EpochDigest> digests() {
    return pages.stream().map(page -> page.digest);
  }

  public long sum(ToLongFunction<EpochDigest> figure) {
    return digests().mapToLong(figure).sum();
  }

  /** All the epochs of the chosen pages, in order. */
  public Stream<Epoch> inPages(Predicate<EpochDigest> chosen) {
    return pages.stream()
        .filter(page -> chosen.test(page.digest))
        .flatMap(page -> page.rows().stream());
  }

  /** An upper bound on what would be deleted if every capture expired. */
  public long captureBytes() {
    long bytes = 0;
    long unsuperseded = 0;
    for (EpochPage page : pages) {
      long superseded = Math.min(unsuperseded, page.digest.supersededFirst());
      bytes += superseded + page.digest.captureBytes();
      unsuperseded =
          page.digest.listed() > 0 ? page.digest.unsupersededLast() : unsuperseded - superseded;
    }
    return bytes;
  }

  EpochTable plus(Epoch newest) {
    List<EpochPage> all = new ArrayList<>(pages);
    boolean fits = !all.isEmpty() && pageOf(all.getLast().digest.last()) == pageOf(newest.number());
    List<Epoch> rows = new ArrayList<>(fits ? all.removeLast().rows() : List.of());
    rows.add(newest);
    all.add(new EpochPage(rows));
    return new EpochTable(all);
  }

  /** This table, with the rows of the chosen pages changed or dropped. */
  EpochTable edited(Predicate<EpochDigest> chosen, UnaryOperator<Stream<Epoch>> edit) {
    List<EpochPage> all = new ArrayList<>();
    for (EpochPage page : pages) {
      if (chosen.test(page.digest)) {
        all.addAll(paged(edit.apply(page.rows().stream()).toList()));
      } else {
        all.add(page);
      }
    }
    return new EpochTable(all);
  }

  /** Writes an array, of which each element is an {@link Epoch} or some {@link PackedEpochs}. */
  static final class ToJson extends JsonSerializer<List<Epoch>> {
    @Override
    public void serialize(List<Epoch> epochs, JsonGenerator out, SerializerProvider provider)
        throws IOException {
      out.writeStartArray();
      for (EpochPage page : from(epochs).pages) {
        for (Object element :
            page.digest.count() < LEAST_TO_PACK ? page.rows() : List.of(page.pack())) {
          provider.defaultSerializeValue(element, out);
        }
      }
      out.writeEndArray();
    }
  }

  static final class FromJson extends JsonDeserializer<List<Epoch>> {
    @Override
    public List<Epoch> deserialize(JsonParser in, DeserializationContext context)
        throws IOException {
      List<EpochPage> pages = new ArrayList<>();
      List<Epoch> plain = new ArrayList<>();
      for (JsonNode element : context.readValue(in, ArrayNode.class)) {
        if (element.has("digest")) {
          pages.addAll(paged(plain));
          plain.clear();
          pages.add(new EpochPage(context.readTreeAsValue(element, PackedEpochs.class)));
        } else {
          plain.add(context.readTreeAsValue(element, Epoch.class));
        }
      }
      pages.addAll(paged(plain));
      return new EpochTable(pages);
    }
  }
}
