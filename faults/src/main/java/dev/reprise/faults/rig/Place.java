package dev.reprise.faults.rig;

/** One folder's URL as the nodes use it, where faults apply, and as the harness does. */
public record Place(String forNodes, String direct) {
  public static Place of(String url) {
    return new Place(url, url);
  }

  public Place resolve(String folder) {
    return new Place(resolve(forNodes, folder), resolve(direct, folder));
  }

  private static String resolve(String url, String folder) {
    int query = url.contains("?") ? url.indexOf('?') : url.length();
    return url.substring(0, query) + "/" + folder + url.substring(query);
  }
}
