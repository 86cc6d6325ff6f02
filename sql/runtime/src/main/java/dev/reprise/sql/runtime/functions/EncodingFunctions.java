package dev.reprise.sql.runtime.functions;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.Charset;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Digests, encodings and URLs. */
public final class EncodingFunctions {
  private static final Pattern URL =
      Pattern.compile(
          "(?is)(?<PROTOCOL>https?|ftp|file):(?://(?<AUTHORITY>(?:(?<USERINFO>[^/?#@]*)@)?"
              + "(?<HOST>\\[[^]]*]|[^/?#:]*)(?::\\d*)?)(?=[/?#]|$)|(?!//))"
              + "(?<FILE>(?<PATH>[^?#]*)(?:\\?(?<QUERY>[^#]*))?)(?:#(?<REF>.*))?");

  private EncodingFunctions() {}

  @SqlFunction("MD5(STRING) STRING")
  public static String md5(String text) {
    return md5(text.getBytes(UTF_8));
  }

  @SqlFunction("MD5(BYTES) STRING")
  public static String md5(byte[] bytes) {
    return digest("MD5", bytes);
  }

  @SqlFunction("SHA1(STRING) STRING")
  public static String sha1(String text) {
    return sha1(text.getBytes(UTF_8));
  }

  @SqlFunction("SHA1(BYTES) STRING")
  public static String sha1(byte[] bytes) {
    return digest("SHA-1", bytes);
  }

  @SqlFunction("SHA224(STRING) STRING")
  public static String sha224(String text) {
    return sha224(text.getBytes(UTF_8));
  }

  @SqlFunction("SHA224(BYTES) STRING")
  public static String sha224(byte[] bytes) {
    return digest("SHA-224", bytes);
  }

  @SqlFunction("SHA256(STRING) STRING")
  public static String sha256(String text) {
    return sha256(text.getBytes(UTF_8));
  }

  @SqlFunction("SHA256(BYTES) STRING")
  public static String sha256(byte[] bytes) {
    return digest("SHA-256", bytes);
  }

  @SqlFunction("SHA384(STRING) STRING")
  public static String sha384(String text) {
    return sha384(text.getBytes(UTF_8));
  }

  @SqlFunction("SHA384(BYTES) STRING")
  public static String sha384(byte[] bytes) {
    return digest("SHA-384", bytes);
  }

  @SqlFunction("SHA512(STRING) STRING")
  public static String sha512(String text) {
    return sha512(text.getBytes(UTF_8));
  }

  @SqlFunction("SHA512(BYTES) STRING")
  public static String sha512(byte[] bytes) {
    return digest("SHA-512", bytes);
  }

  @SqlFunction("SHA2(STRING, INT) STRING")
  public static String sha2(String text, int bits) {
    return sha2(text.getBytes(UTF_8), bits);
  }

  @SqlFunction("SHA2(BYTES, INT) STRING")
  public static String sha2(byte[] bytes, int bits) {
    return digest("SHA-" + bits, bytes);
  }

  @SqlFunction("BIN(BIGINT) STRING")
  public static String bin(long value) {
    return Long.toBinaryString(value);
  }

  @SqlFunction("HEX(BIGINT) STRING")
  public static String hex(long value) {
    return StringFunctions.upper(Long.toHexString(value));
  }

  @SqlFunction("HEX(STRING) STRING")
  public static String hex(String text) {
    return HexFormat.of().withUpperCase().formatHex(text.getBytes(UTF_8));
  }

  @SqlFunction("TO_BASE64(STRING) STRING")
  public static String toBase64(String text) {
    return toBase64(text.getBytes(UTF_8));
  }

  @SqlFunction("TO_BASE64(BYTES) STRING")
  public static String toBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  @SqlFunction("FROM_BASE64(STRING) STRING")
  public static String fromBase64(String text) {
    return Casts.exactText(
        Base64.getDecoder().decode(text),
        "FROM_BASE64 gives bytes that are not UTF-8; put CAST(... AS BYTES) directly around it");
  }

  @SqlFunction("ENCODE(STRING, STRING) BYTES")
  public static byte[] encode(String text, String charset) {
    return text.getBytes(Charset.forName(charset));
  }

  @SqlFunction("DECODE(BYTES, STRING) STRING")
  public static String decode(byte[] bytes, String charset) {
    return new String(bytes, Charset.forName(charset));
  }

  @SqlFunction("URL_ENCODE(STRING) STRING")
  public static String urlEncode(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  @SqlFunction("URL_DECODE(STRING) STRING")
  public static @Nullable String urlDecode(String text) {
    try {
      return URLDecoder.decode(text, UTF_8);
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  @SqlFunction("PARSE_URL(STRING, STRING) STRING")
  public static @Nullable String parseUrl(String url, String part) {
    Matcher matcher = URL.matcher(url.trim());
    if (!URL.namedGroups().containsKey(part) || !matcher.matches()) {
      return null;
    }
    return part.equals("PROTOCOL")
        ? StringFunctions.lower(matcher.group(part))
        : matcher.group(part);
  }

  @SqlFunction("PARSE_URL(STRING, STRING, STRING) STRING")
  public static @Nullable String parseUrl(String url, String part, String key) {
    String query = part.equals("QUERY") ? parseUrl(url, part) : null;
    if (query == null) {
      return null;
    }
    for (String pair : query.split("&", -1)) {
      if (pair.startsWith(key + "=")) {
        return pair.substring(key.length() + 1);
      }
    }
    return null;
  }

  private static String digest(String algorithm, byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance(algorithm).digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalArgumentException("there is no digest called " + algorithm, e);
    }
  }
}
