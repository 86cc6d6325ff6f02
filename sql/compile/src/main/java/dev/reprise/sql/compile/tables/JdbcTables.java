package dev.reprise.sql.compile.tables;

import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Flink's connector {@code jdbc}, for PostgreSQL. */
final class JdbcTables implements TableConnector {
  private static final Pattern URL =
      Pattern.compile("jdbc:postgresql://([^/?@]+/[^/?]+)(?:\\?(.*))?");

  @Override
  public Carries carries(TableOptions options) {
    return Carries.ROWS;
  }

  @Override
  public String input(Table table, TableOptions options, ScriptSettings settings) {
    throw options.refusal(
        "connector",
        "is 'jdbc', so %s can't be scanned; look it up FOR SYSTEM_TIME AS OF a PROCTIME(), or use 'postgres-cdc'"
            .formatted(table.name()));
  }

  @Override
  public String output(Table table, TableOptions options, boolean updates) {
    options.ignore("lookup.");
    return url(options, "id-column", "refused");
  }

  @Override
  public LookupTarget lookup(Table table, TableOptions options) {
    boolean partial = options.oneOf("lookup.cache", "NONE", "PARTIAL").equals("PARTIAL");
    String prefix = partial ? "lookup.partial-cache." : "lookup.cache.";
    options.oneOf(prefix + (partial ? "cache-missing-key" : "caching-missing-key"), "true");
    Duration lifetime = options.duration(prefix + (partial ? "expire-after-write" : "ttl"));
    long rows = options.number(prefix + "max-rows", partial ? Integer.MAX_VALUE : 0);
    options.ignore("sink.", "id-column", "refused");
    return new LookupTarget(
        url(options, "connections"),
        Math.clamp(rows, 0, Integer.MAX_VALUE),
        !lifetime.isZero()
            ? lifetime
            : partial ? Duration.ofMillis(Long.MAX_VALUE) : Duration.ofSeconds(10),
        Math.clamp(options.number("lookup.max-retries", 3), 0, Integer.MAX_VALUE));
  }

  /** Rows are written as epochs commit, exactly once, whatever Flink's options for buffers say. */
  private static String url(TableOptions options, String... passedOn) {
    options.ignore("scan.", "connections");

    options.oneOf("driver", "org.postgresql.Driver");
    Matcher url = URL.matcher(options.required("url"));
    if (!url.matches()) {
      throw options.refusal("url", "must be such as jdbc:postgresql://HOST:PORT/DATABASE");
    }
    String given = url.group(2) == null ? "" : "?" + url.group(2);
    if (given.matches("(?is).*password=(?!\\$\\{).*")) {
      throw options.refusal("url", "must give its password as ${secret:NAME}");
    }
    Map<String, String> query = login(options);
    for (String option : passedOn) {
      query.compute(option, (_, _) -> options.get(option));
    }
    return TableUrls.withQuery(
        "postgres://" + url.group(1) + "/" + inPath(options, "table-name") + given, query);
  }

  static Map<String, String> login(TableOptions options) {
    Map<String, String> query = new TreeMap<>();
    query.compute("user", (_, _) -> options.get("username"));
    String password = query.compute("password", (_, _) -> options.get("password"));
    if (password != null && !password.matches("\\$\\{secret:[^}]+}")) {
      throw options.refusal(
          "password", "must be ${secret:NAME}, which names one that the nodes hold");
    }
    return query;
  }

  static String inPath(TableOptions options, String key) {
    if (options.required(key).contains("?")) {
      throw options.refusal(key, "can't have a question mark");
    }
    return options.required(key);
  }
}
