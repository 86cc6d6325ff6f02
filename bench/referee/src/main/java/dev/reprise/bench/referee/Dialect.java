package dev.reprise.bench.referee;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How the usual JSON library of each language writes the same value. */
enum Dialect {
  /** Compact, in declared order, without nulls. Times have milliseconds, and money two places. */
  JAVA,
  /** Spaced, in another order, with nulls, and all ASCII. Times have microseconds and "+00:00". */
  PYTHON,
  /** Compact, sorted, and safe for HTML. Times are local, and numbers lose their last zeros. */
  GO;

  record Member(String name, @Nullable Object value) {}

  record Money(long cents) {}

  /** A JSON object. */
  record Members(List<Member> all) {
    Members() {
      this(new ArrayList<>());
    }

    Members with(String name, @Nullable Object value) {
      all.add(new Member(name, value));
      return this;
    }
  }

  void print(@Nullable Object value, StringBuilder out) {
    switch (value) {
      case null -> out.append("null");
      case String text -> printText(text, out);
      case Members members -> printMembers(members.all, out);
      case Money money -> printMoney(money.cents, out);
      case Instant time -> printTime(time, out);
      case List<?> list -> {
        out.append('[');
        for (int i = 0; i < list.size(); i++) {
          print(list.get(i), out.append(i == 0 ? "" : comma()));
        }
        out.append(']');
      }
      default -> out.append(value);
    }
  }

  private String comma() {
    return this == PYTHON ? ", " : ",";
  }

  private void printMembers(List<Member> members, StringBuilder out) {
    if (this == GO) {
      members.sort(Comparator.comparing(Member::name));
    }
    out.append('{');
    String separator = "";
    for (Member member : this == PYTHON ? members.reversed() : members) {
      if (member.value != null || this == PYTHON) {
        out.append(separator)
            .append('"')
            .append(member.name)
            .append(this == PYTHON ? "\": " : "\":");
        print(member.value, out);
        separator = comma();
      }
    }
    out.append('}');
  }

  private void printText(String text, StringBuilder out) {
    out.append('"');
    int from = 0;
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      boolean coded = this == PYTHON ? c > '~' : this == GO && (c == '&' || c == '<' || c == '>');
      if (coded || c == '"' || c == '\\' || c == '\n') {
        out.append(text, from, i).append('\\');
        out.append(
            coded ? "u" + HexFormat.of().toHexDigits(c) : c == '\n' ? "n" : String.valueOf(c));
        from = i + 1;
      }
    }
    out.append(text.substring(from)).append('"');
  }

  private void printMoney(long cents, StringBuilder out) {
    out.append(cents / 100);
    if (this != GO || cents % 100 != 0) {
      out.append('.').append(cents / 10 % 10);
    }
    if (this == JAVA || cents % 10 != 0) {
      out.append(cents % 10);
    }
  }

  private void printTime(Instant time, StringBuilder out) {
    var local =
        LocalDateTime.ofEpochSecond(
            time.getEpochSecond(), 0, ZoneOffset.ofHours(this == GO ? 1 : 0));
    out.append('"').append(local).append(local.getSecond() == 0 ? ":00" : "");
    String fraction = Integer.toString(1_000_000_000 + time.getNano());
    int digits = this == JAVA ? 3 : this == PYTHON ? 6 : 9;
    int kept = digits;
    while (kept > 0 && fraction.charAt(kept) == '0') {
      kept--;
    }
    if (kept > 0) {
      out.append('.').append(fraction, 1, 1 + (this == GO ? kept : digits));
    }
    out.append(this == JAVA ? "Z\"" : this == PYTHON ? "+00:00\"" : "+01:00\"");
  }
}
