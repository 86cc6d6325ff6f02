package dev.reprise.bench.ordinary;

/** A visit that has ended. */
@SuppressWarnings("NullAway.Init") // Its factory fills it in.
public class Session {
  public String userId;
  public long start;
  public long end;
  public long clicks;
  public long dwellMs;
  public long checkouts;

  public static Session of(String user, long start, long end, Visit visit) {
    var session = new Session();
    session.userId = user;
    session.start = start;
    session.end = end;
    session.clicks = visit.clicks;
    session.dwellMs = visit.dwellMs;
    session.checkouts = visit.checkouts;
    return session;
  }
}
