package dev.reprise.bench.ordinary;

import java.util.ArrayList;
import java.util.List;

/** A user's state, which is changed in place. */
public class Profile {
  public long clicks;
  public long dwellMs;
  public List<String> recent = new ArrayList<>();

  public Scored score(Click click) {
    clicks++;
    dwellMs += click.dwellMs;
    var scored = new Scored();
    scored.eventId = click.eventId;
    scored.userId = click.userId;
    scored.url = click.url;
    scored.country = click.country;
    scored.ts = click.ts;
    scored.repeat = recent.contains(click.url);
    scored.nth = clicks;
    scored.meanDwellMs = dwellMs / clicks;
    recent.add(click.url);
    if (recent.size() > 3) {
      recent.removeFirst();
    }
    return scored;
  }
}
