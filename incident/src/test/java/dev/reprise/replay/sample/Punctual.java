package dev.reprise.replay.sample;

import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;

/** Its ledger drops late payments itself. */
public final class Punctual extends Booked {
  @Override
  void book(Payment payment, KeyState<Long> state, Emitter<Payment> out) {
    if (state.time() > state.watermark()) {
      out.emit(payment);
    }
  }
}
