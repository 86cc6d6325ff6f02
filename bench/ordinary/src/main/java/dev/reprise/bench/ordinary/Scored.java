package dev.reprise.bench.ordinary;

/** A click, with what was known of its user by then. */
@SuppressWarnings("NullAway.Init") // A profile fills it in.
public class Scored {
  public String eventId;
  public String userId;
  public String url;
  public String country;
  public long ts;
  public long nth;
  public long meanDwellMs;
  public boolean repeat;
}
