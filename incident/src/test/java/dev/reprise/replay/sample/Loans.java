package dev.reprise.replay.sample;

import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.Pipeline;
import java.util.ArrayList;
import java.util.List;

/**
 * Reminds a member of each title that is lent. A payment's branch is the title, and its amount says
 * what happened. The bug overlooks a return in other letters; the fix mends that at any later
 * event.
 */
public class Loans extends Bank {
  public static final int VISIT = 0;
  public static final int LEND = 1;
  public static final int RETURN = 2;
  public static final int REVIEW = 3;

  public record Card(List<String> lent, List<String> back) {}

  public static class Fixed extends Loans {
    @Override
    boolean same(String title, String other) {
      return title.equalsIgnoreCase(other);
    }
  }

  public static final class Silent extends Fixed {
    @Override
    void remind(Running reminder, Emitter<Running> out) {}
  }

  boolean same(String title, String other) {
    return title.equals(other);
  }

  void remind(Running reminder, Emitter<Running> out) {
    out.emit(reminder);
  }

  @Override
  public void define(Pipeline pipeline) {
    var desk = pipeline.read("in", Payment.class).untimed();
    List.of("large", "running", "turnover").forEach(desk.filter(_ -> false)::writeTo);
    desk.keyBy(Payment::account)
        .process("ledger", Card.class, Running.class, this::note)
        .writeTo("posted");
  }

  private void note(Payment it, KeyState<Card> state, Emitter<Running> out) {
    Card card = state.orElse(new Card(List.of(), List.of()));
    List<String> lent = new ArrayList<>(card.lent());
    List<String> back = new ArrayList<>(card.back());
    if (it.amount() == LEND || it.amount() == RETURN) {
      (it.amount() == LEND ? lent : back).add(it.branch());
    }
    back.removeIf(title -> lent.removeIf(other -> same(title, other)));
    state.set(new Card(lent, back));
    if (it.amount() == REVIEW) {
      lent.forEach(title -> remind(new Running(it.id(), title, 0), out));
    }
  }
}
