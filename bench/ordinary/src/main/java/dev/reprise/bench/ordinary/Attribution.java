package dev.reprise.bench.ordinary;

import dev.reprise.bench.ordinary.wire.AdClick;
import dev.reprise.bench.ordinary.wire.Attributed;
import dev.reprise.bench.ordinary.wire.Impression;

/** Credits an advertisement with a click. */
public final class Attribution {
  private Attribution() {}

  public static Attributed of(Impression shown, AdClick click) {
    return new Attributed(
        shown.getImpressionId(),
        shown.getUserId(),
        shown.getCampaign(),
        shown.getBidMicros(),
        click.getTs() - shown.getTs(),
        shown.getSegments());
  }
}
