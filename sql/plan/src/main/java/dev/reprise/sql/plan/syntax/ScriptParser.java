package dev.reprise.sql.plan.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Cuts a script into statements, and parses each. */
public final class ScriptParser {
  private final TokenCursor in;

  private ScriptParser(TokenCursor in) {
    this.in = in;
  }

  public static List<Statement> parse(String script) {
    TokenCursor in = TokenCursor.of(script);
    List<Statement> statements = new ArrayList<>();
    while (!in.atEnd()) {
      if (!in.accept(";")) {
        statements.add(new ScriptParser(in).statement());
        if (!in.atEnd()) {
          in.expect(";");
        }
      }
    }
    return statements;
  }

  /**
   * Whether typed text ends with a whole statement, and not inside a string, a comment or a set.
   */
  public static boolean isComplete(String text) {
    TokenCursor in;
    try {
      in = TokenCursor.of(text);
    } catch (SqlRefused e) {
      return !String.valueOf(e.getMessage()).contains(TokenCursor.OPEN_COMMENT);
    }
    boolean inSet = false;
    boolean ended = true;
    while (!in.atEnd() && !in.sees("'")) {
      inSet = in.sees("STATEMENT", "SET") || (inSet && !(ended && in.sees("END")));
      ended = in.take().image.equals(";");
    }
    return in.atEnd() && ended && !inSet;
  }

  private Statement statement() {
    Place place = in.place();
    if (in.accept("CREATE")) {
      return create(place);
    } else if (in.accept("DROP")) {
      Statement.ObjectKind kind = kind("DROP");
      boolean ifPresent = in.accept("IF", "EXISTS");
      return new Statement.Drop(place, kind, objectName(in).text(), ifPresent);
    } else if (in.accept("SET")) {
      return setting(in);
    } else if (in.accept("RESET")) {
      return new Statement.Reset(place, in.seesString() ? in.string() : null);
    } else if (in.accept("ADD", "JAR")) {
      return new Statement.AddJar(place, in.string());
    } else if (in.accept("EXPLAIN")) {
      in.accept("PLAN", "FOR");
      in.accept("CHANGELOG_MODE");
      return new Statement.Explain(place, work(in.place()));
    } else if (in.accept("DESCRIBE") || in.accept("DESC")) {
      return new Statement.Describe(place, objectName(in).text());
    } else if (in.accept("SHOW", "TABLES")) {
      return new Statement.Show(place, Statement.ObjectKind.TABLE);
    } else if (in.accept("SHOW", "VIEWS")) {
      return new Statement.Show(place, Statement.ObjectKind.VIEW);
    } else if (in.accept("SHOW", "FUNCTIONS")) {
      return new Statement.Show(place, Statement.ObjectKind.FUNCTION);
    }
    return work(place);
  }

  private Statement work(Place place) {
    in.accept("EXECUTE");
    if (in.accept("STATEMENT", "SET", "BEGIN") || in.accept("BEGIN", "STATEMENT", "SET", ";")) {
      List<Statement.InsertClause> inserts = new ArrayList<>();
      do {
        inserts.add(insert());
        in.expect(";");
      } while (!in.accept("END"));
      return new Statement.Inserts(place, inserts);
    } else if (in.sees("INSERT")) {
      return new Statement.Inserts(place, List.of(insert()));
    } else if (seesQuery() || in.sees("(")) {
      return new Statement.Select(place, QueryParser.query(in.until()));
    }
    throw SqlRefused.unsupported(
        place, "a statement that starts with " + TokenCursor.describe(in.peek()));
  }

  private boolean seesQuery() {
    return in.sees("(", "(")
        || Stream.of("SELECT", "WITH", "VALUES", "TABLE")
            .anyMatch(it -> in.sees(it) || in.sees("(", it));
  }

  private Statement.InsertClause insert() {
    Place place = in.place();
    in.expect("INSERT");
    if (in.sees("OVERWRITE")) {
      throw SqlRefused.unsupported(in.place(), "INSERT OVERWRITE");
    }
    in.expect("INTO");
    Statement.Name table = objectName(in);
    Map<String, String> options = new TreeMap<>();
    if (in.accept("/*+")) {
      in.expect("OPTIONS");
      in.list(() -> setting(in)).forEach(it -> options.put(it.key(), it.value()));
      in.expect("*/");
    }
    if (in.sees("PARTITION")) {
      throw SqlRefused.unsupported(in.place(), "INSERT with PARTITION");
    }
    List<Statement.Name> columns = in.sees("(") && !seesQuery() ? names(in) : List.of();
    return new Statement.InsertClause(
        place, table, options, columns, QueryParser.query(in.until()));
  }

  private Statement create(Place place) {
    Statement.ObjectKind kind = kind("CREATE");
    boolean ifAbsent = in.accept("IF", "NOT", "EXISTS");
    String name = objectName(in).text();
    return switch (kind) {
      case TABLE -> new TableParser(in).table(place, name, ifAbsent);
      case VIEW -> {
        List<Statement.Name> columns = in.sees("(") ? names(in) : List.of();
        skipComment(in);
        in.expect("AS");
        yield new Statement.CreateView(
            place, name, ifAbsent, columns, QueryParser.query(in.until()));
      }
      case FUNCTION -> {
        in.expect("AS");
        String className = in.string();
        if (in.accept("LANGUAGE") && !in.accept("JAVA")) {
          throw SqlRefused.unsupported(in.place(), "the language " + in.peek().image);
        }
        List<String> jars = new ArrayList<>();
        for (boolean more = in.accept("USING"); more; more = in.accept(",")) {
          in.expect("JAR");
          jars.add(in.string());
        }
        yield new Statement.CreateFunction(place, name, ifAbsent, className, jars);
      }
    };
  }

  /** Nothing outlives its script, so TEMPORARY makes no difference. */
  private Statement.ObjectKind kind(String verb) {
    in.accept("TEMPORARY");
    in.accept("SYSTEM");
    for (Statement.ObjectKind kind : Statement.ObjectKind.values()) {
      if (in.accept(kind.name())) {
        return kind;
      }
    }
    throw SqlRefused.unsupported(
        in.place(), verb + " " + (in.sees("OR") ? "OR REPLACE" : TokenCursor.describe(in.peek())));
  }

  static Statement.Name objectName(TokenCursor in) {
    Place place = in.place();
    String name = in.name();
    for (String container : List.of("default_catalog", "default_database")) {
      name = name.equals(container) && in.accept(".") ? in.name() : name;
    }
    if (in.sees(".")) {
      throw SqlRefused.unsupported(place, "the catalog or database " + name);
    }
    return new Statement.Name(place, name);
  }

  static List<Statement.Name> names(TokenCursor in) {
    return in.list(() -> new Statement.Name(in.place(), in.name()));
  }

  static Statement.Setting setting(TokenCursor in) {
    Place place = in.place();
    String key = in.string();
    in.expect("=");
    return new Statement.Setting(place, key, in.string());
  }

  static void skipComment(TokenCursor in) {
    if (in.accept("COMMENT")) {
      in.string();
    }
  }
}
