import static java.nio.charset.StandardCharsets.*;

import java.io.*;
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.channels.*;
import java.nio.file.*;
import java.time.*;
import java.time.format.DateTimeFormatter;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.zip.CRC32C;

/**
 * The part of S3 that Reprise uses, with S3's delays and little CPU. Usage: PORT DIR
 * KEEP-LOGS HOST. It checks no signatures. Each request waits a uniform time, and each body moves at a capped speed. GET
 * /delay?set=MIN,MAX,MBPS changes both. It writes requests.log, and visible.log with each output
 * file as it comes into view. Unless KEEP-LOGS is true, capture logs are received and checked but
 * their bytes are dropped, to save disk.
 */
public class SlowS3 {
  record Obj(byte[] bytes, Path file, long size, String crc, String etag, long at) {}

  static class Upload {
    String key;
    volatile Obj part;
  }

  static final ConcurrentSkipListMap<String, Obj> objects = new ConcurrentSkipListMap<>();
  static final Map<String, Upload> uploads = new ConcurrentHashMap<>();
  static final AtomicLong ids = new AtomicLong(), stored = new AtomicLong();
  static final DateTimeFormatter HTTP =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);
  static volatile double least, most, mbps;
  static Path dir;
  static boolean keepLogs;
  static PrintStream requests, visible;

  public static void main(String[] args) throws Exception {
    keepLogs = Boolean.parseBoolean(args[2]);
    dir = Files.createDirectories(Path.of(args[1], "objects"));
    requests =
        new PrintStream(
            new BufferedOutputStream(new FileOutputStream(args[1] + "/requests.log"), 1 << 16));
    visible =
        new PrintStream(
            new BufferedOutputStream(new FileOutputStream(args[1] + "/visible.log"), 1 << 16));
    Executors.newSingleThreadScheduledExecutor()
        .scheduleAtFixedRate(requests::flush, 200, 200, TimeUnit.MILLISECONDS);
    var server =
        ServerSocketChannel.open()
            .bind(new InetSocketAddress(args[3], Integer.parseInt(args[0])), 4096);
    var threads = Executors.newCachedThreadPool(job -> new Thread(null, job, "s3", 256 << 10));
    while (true) {
      var socket = server.accept();
      threads.execute(() -> {
        try (socket) {
          socket.socket().setTcpNoDelay(true);
          var in = new BufferedInputStream(socket.socket().getInputStream());
          while (new SlowS3(socket, in).serve()) {}
        } catch (IOException e) {
          // The client has gone.
        } catch (Exception e) {
          e.printStackTrace();
        }
      });
    }
  }

  final SocketChannel socket;
  final InputStream in;
  final Map<String, String> head = new HashMap<>(), query = new HashMap<>();
  String method, key, op;
  long moved, halfNanos;

  SlowS3(SocketChannel socket, InputStream in) {
    this.socket = socket;
    this.in = in;
  }

  String line() throws IOException {
    var text = new StringBuilder();
    for (int c; (c = in.read()) != '\n'; ) {
      if (c < 0) throw new EOFException();
      if (c != '\r') text.append((char) c);
    }
    return text.toString();
  }

  static String keyOf(String path) {
    String[] parts =
        URLDecoder.decode(path.startsWith("/") ? path.substring(1) : path, UTF_8).split("/", 2);
    return parts.length < 2 ? "" : parts[1];
  }

  boolean serve() throws Exception {
    String[] first = line().split(" "), target = first[1].split("\\?", 2);
    long began = System.currentTimeMillis();
    for (String l; !(l = line()).isEmpty(); )
      head.put(
          l.substring(0, l.indexOf(':')).toLowerCase(), l.substring(l.indexOf(':') + 1).trim());
    for (String pair : target.length > 1 ? target[1].split("&") : new String[0]) {
      String[] kv = pair.split("=", 2);
      query.put(kv[0], kv.length > 1 ? URLDecoder.decode(kv[1], UTF_8) : "");
    }
    op = method = first[0];
    key = keyOf(target[0]);
    if (target[0].equals("/delay")) {
      if (query.containsKey("set")) {
        String[] v = query.get("set").split(",");
        least = Double.parseDouble(v[0]);
        most = Double.parseDouble(v[1]);
        mbps = Double.parseDouble(v[2]);
      }
      reply(200, "", stored + " " + objects.size() + " " + uploads.size());
      return false;
    }
    Obj body = body(Long.parseLong(head.getOrDefault("content-length", "0")));
    moved = body.size;
    halfNanos = (long) ((least + ThreadLocalRandom.current().nextDouble() * (most - least)) * 5e5);
    pause(
        halfNanos
            + Math.max(0, transfer(moved) - (System.currentTimeMillis() - began) * 1_000_000));
    act(body);
    requests.print(
        began + " " + System.currentTimeMillis() + " " + op + " " + moved + " /" + key + "\n");
    return !"close".equalsIgnoreCase(head.get("connection"));
  }

  static long transfer(long bytes) {
    return mbps <= 0 ? 0 : (long) (bytes * 1e3 / mbps);
  }

  static void pause(long nanos) throws InterruptedException {
    if (nanos > 0) Thread.sleep(Duration.ofNanos(nanos));
  }

  Obj body(long size) throws IOException {
    var crc = new CRC32C();
    long id = ids.incrementAndGet();
    byte[] bytes = null;
    Path file = null;
    if (size <= 8 << 10) {
      bytes = in.readNBytes((int) size);
      if (bytes.length < size) throw new EOFException();
      crc.update(bytes);
    } else {
      file = dir.resolve("" + id);
      byte[] piece = new byte[(int) Math.min(size, 128 << 10)];
      try (var out = Files.newOutputStream(file)) {
        for (long left = size; left > 0; ) {
          int n = in.read(piece, 0, (int) Math.min(left, piece.length));
          if (n < 0) throw new EOFException();
          crc.update(piece, 0, n);
          left -= n;
          if (keepLogs || !key.contains("/LOG-")) out.write(piece, 0, n);
        }
      } catch (IOException e) {
        Files.deleteIfExists(file);
        throw e;
      }
    }
    stored.addAndGet(size);
    return new Obj(
        bytes,
        file,
        size,
        Base64.getEncoder()
            .encodeToString(ByteBuffer.allocate(4).putInt((int) crc.getValue()).array()),
        "\"e" + id + "-1\"",
        0);
  }

  static void drop(Obj o) throws IOException {
    if (o == null) return;
    stored.addAndGet(-o.size);
    if (o.file != null) Files.deleteIfExists(o.file);
  }

  static Obj now(Obj o) {
    return new Obj(o.bytes, o.file, o.size, o.crc, o.etag, System.currentTimeMillis());
  }

  void show(Obj o) throws IOException {
    byte[] text =
        key.startsWith("out/") && !key.contains("/.")
            ? o.bytes != null ? o.bytes : Files.readAllBytes(o.file)
            : null;
    drop(objects.put(key, now(o)));
    if (text != null)
      synchronized (SlowS3.class) {
        visible.print("# " + System.currentTimeMillis() + " " + key + "\n");
        visible.write(text);
        visible.flush();
      }
  }

  void act(Obj body) throws Exception {
    String id = query.get("uploadId"), from = head.get("x-amz-copy-source");
    Upload upload = id == null ? null : uploads.get(id);
    if (!method.equals("PUT") || (id != null && upload == null)) drop(body);
    if (id != null && upload == null) {
      error(404, "NoSuchUpload");
      return;
    }
    if (method.equals("PUT")) {
      String want = head.get("x-amz-checksum-crc32c"), result = "";
      if (want != null && !want.equals(body.crc)) {
        drop(body);
        error(400, "BadDigest");
        return;
      }
      if (from != null) {
        Obj o = objects.get(keyOf(from));
        if (o == null) {
          error(404, "NoSuchKey");
          return;
        }
        body =
            new Obj(
                o.bytes,
                o.file == null
                    ? null
                    : Files.createLink(dir.resolve("" + ids.incrementAndGet()), o.file),
                o.size,
                o.crc,
                body.etag,
                0);
        stored.addAndGet(o.size);
        pause(transfer(o.size));
        result =
            tag(
                id != null ? "CopyPartResult" : "CopyObjectResult",
                tag("ETag", body.etag) + tag("LastModified", Instant.now()));
      }
      if (upload != null) {
        op = "PART";
        drop(upload.part);
        upload.part = body;
      } else if (!head.containsKey("if-none-match")) show(body);
      else if (objects.putIfAbsent(key, now(body)) != null) {
        drop(body);
        error(412, "PreconditionFailed");
        return;
      }
      reply(200, "ETag: " + body.etag + "\r\n", result);
    } else if (upload != null) {
      if (method.equals("GET")) {
        op = "LISTPARTS";
        Obj p = upload.part;
        reply(
            200,
            "",
            tag(
                "ListPartsResult",
                tag("IsTruncated", false)
                    + (p == null
                        ? ""
                        : tag(
                            "Part",
                            tag("PartNumber", 1) + tag("ETag", p.etag) + tag("Size", p.size)))));
      } else if (method.equals("POST") && upload.part == null) error(400, "InvalidPart");
      else if (uploads.remove(id) == null) error(404, "NoSuchUpload");
      else if (method.equals("DELETE")) {
        op = "ABORT";
        drop(upload.part);
        reply(204, "", "");
      } else {
        op = "COMPLETE";
        show(upload.part);
        reply(200, "", tag("CompleteMultipartUploadResult", tag("ETag", upload.part.etag)));
      }
    } else if (query.containsKey("uploads") && method.equals("POST")) {
      op = "BEGIN";
      var made = new Upload();
      made.key = key;
      uploads.put(id = "u" + ids.incrementAndGet(), made);
      reply(200, "", tag("InitiateMultipartUploadResult", tag("UploadId", id)));
    } else if (query.containsKey("uploads")) {
      op = "LISTUPLOADS";
      key = query.getOrDefault("prefix", "");
      var xml = new StringBuilder(tag("IsTruncated", false));
      uploads.forEach((name, u) -> {
        if (u.key.startsWith(key))
          xml.append(tag("Upload", tag("Key", u.key) + tag("UploadId", name)));
      });
      reply(200, "", tag("ListMultipartUploadsResult", xml));
    } else if (query.containsKey("list-type")) list();
    else if (method.equals("DELETE")) {
      drop(objects.remove(key));
      reply(204, "", "");
    } else get();
  }

  void list() throws Exception {
    op = "LIST";
    key = query.getOrDefault("prefix", "");
    String after =
        query.containsKey("continuation-token")
            ? new String(HexFormat.of().parseHex(query.get("continuation-token")), UTF_8)
            : query.getOrDefault("start-after", "");
    var xml = new StringBuilder();
    var next = after.compareTo(key) < 0 ? objects.ceilingEntry(key) : objects.higherEntry(after);
    for (int n = 0;
        next != null && next.getKey().startsWith(key) && n < 1000;
        n++, next = objects.higherEntry(after)) {
      after = next.getKey();
      Obj o = next.getValue();
      int slash = query.containsKey("delimiter") ? after.indexOf('/', key.length()) : -1;
      if (slash >= 0) {
        xml.append(tag("CommonPrefixes", tag("Prefix", after.substring(0, slash + 1))));
        after = after.substring(0, slash + 1) + "\u007f";
      } else
        xml.append(
            tag(
                "Contents",
                tag("Key", after)
                    + tag("Size", o.size)
                    + tag("ETag", o.etag)
                    + tag("LastModified", Instant.ofEpochMilli(o.at))));
    }
    boolean more = next != null && next.getKey().startsWith(key);
    reply(
        200,
        "",
        tag(
            "ListBucketResult",
            tag("IsTruncated", more)
                + (more
                    ? tag("NextContinuationToken", HexFormat.of().formatHex(after.getBytes(UTF_8)))
                    : "")
                + xml));
  }

  void get() throws Exception {
    Obj o = objects.get(key);
    if (o == null) {
      error(404, "NoSuchKey");
      return;
    }
    long from = 0, to = o.size - 1;
    String range = head.get("range"),
        more =
            "ETag: "
                + o.etag
                + "\r\nLast-Modified: "
                + HTTP.format(Instant.ofEpochMilli(o.at))
                + "\r\n";
    if (range != null) {
      String[] ends = range.substring(6).split("-");
      from = Long.parseLong(ends[0]);
      to = Math.min(to, Long.parseLong(ends[1]));
      if (from >= o.size) {
        error(416, "InvalidRange");
        return;
      }
      more += "Content-Range: bytes " + from + "-" + to + "/" + o.size + "\r\n";
    } else if (head.containsKey("x-amz-checksum-mode"))
      more += "x-amz-checksum-crc32c: " + o.crc + "\r\n";
    long length = to - from + 1;
    if (method.equals("HEAD")) {
      begin(200, more, length, 0);
      return;
    }
    try (FileChannel file = o.file == null ? null : FileChannel.open(o.file)) {
      if (file != null && file.size() < o.size) throw new NoSuchFileException(key);
      begin(range == null ? 200 : 206, more, length, transfer(moved = length));
      if (file == null) send(ByteBuffer.wrap(o.bytes, (int) from, (int) length));
      else while (from <= to) from += file.transferTo(from, to + 1 - from, socket);
    } catch (NoSuchFileException e) {
      error(404, "NoSuchKey");
    }
  }

  static String tag(String name, Object text) {
    return "<" + name + ">" + text + "</" + name + ">";
  }

  void error(int status, String code) throws Exception {
    reply(
        status,
        "",
        method.equals("HEAD") ? "" : tag("Error", tag("Code", code) + tag("Message", code)));
  }

  void send(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) socket.write(bytes);
  }

  void begin(int status, String more, long length, long extraNanos) throws Exception {
    pause(halfNanos + extraNanos);
    String close = "close".equalsIgnoreCase(head.get("connection")) ? "Connection: close\r\n" : "";
    send(
        ISO_8859_1.encode(
            "HTTP/1.1 "
                + status
                + " S\r\nDate: "
                + HTTP.format(Instant.now())
                + "\r\n"
                + more
                + close
                + "Content-Length: "
                + length
                + "\r\n\r\n"));
  }

  void reply(int status, String more, String text) throws Exception {
    byte[] bytes = text.getBytes(UTF_8);
    begin(status, more, bytes.length, 0);
    send(ByteBuffer.wrap(bytes));
  }
}
