package dev.reprise.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The key that admits a process to a cluster. It is stored as:
 *
 * <pre>
 * | version: 1 byte | key: 32 bytes | CRC32C of both: 4 bytes |
 * </pre>
 */
public final class Secret {
  /** Outside every pipeline's folder, so that a reader of captures need not be given it. */
  public static final String OBJECT = "private/cluster-secret";

  static final int PROOF_BYTES = 32;

  private static final byte VERSION = 1;
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final String ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final byte[] key;

  private Secret(byte[] key) {
    this.key = key;
  }

  /** Reads the store's secret, making it first if this is the store's first node. */
  public static Secret readOrCreate(Store store) throws IOException {
    try {
      return read(store);
    } catch (NoSuchFileException absent) {
      store.create(OBJECT, stored(randomBytes(KEY_BYTES)));
      return read(store);
    }
  }

  /** Throws {@link NoSuchFileException} if no node has ever used the store. */
  public static Secret read(Store store) throws IOException {
    byte[] stored = store.read(OBJECT);
    byte[] key = Arrays.copyOfRange(Arrays.copyOf(stored, 1 + KEY_BYTES), 1, 1 + KEY_BYTES);
    if (!Arrays.equals(stored, stored(key))) {
      throw new IOException(
          "%s in %s is damaged; stop every node, delete it, and start them again"
              .formatted(OBJECT, store.url()));
    }
    return new Secret(key);
  }

  private static byte[] stored(byte[] key) {
    ByteBuffer stored = ByteBuffer.allocate(1 + KEY_BYTES + Integer.BYTES).put(VERSION).put(key);
    return stored.putInt(Checked.crc32c(stored.slice(0, stored.position()))).array();
  }

  /** A key in hexadecimal, such as {@link #randomKey} or {@link #token} gives. */
  public static Secret of(String key) {
    return new Secret(HexFormat.of().parseHex(key));
  }

  public static String randomKey() {
    return HexFormat.of().formatHex(randomBytes(KEY_BYTES));
  }

  static byte[] randomBytes(int count) {
    byte[] bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  /** A password for one purpose, from which neither the key nor another can be worked out. */
  public String token(String purpose) {
    return HexFormat.of().formatHex(prove("the token for " + purpose, new byte[0], new byte[0]));
  }

  /** Encrypts something that is kept where others may read it. */
  public byte[] seal(byte[] plain) throws IOException {
    byte[] nonce = randomBytes(NONCE_BYTES);
    byte[] sealed = crypt(Cipher.ENCRYPT_MODE, nonce, plain, 0);
    return ByteBuffer.allocate(nonce.length + sealed.length).put(nonce).put(sealed).array();
  }

  /** Throws unless this key sealed just those bytes. */
  public byte[] unseal(byte[] sealed) throws IOException {
    int start = Math.min(NONCE_BYTES, sealed.length);
    return crypt(Cipher.DECRYPT_MODE, Arrays.copyOf(sealed, NONCE_BYTES), sealed, start);
  }

  private byte[] crypt(int mode, byte[] nonce, byte[] input, int start) throws IOException {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      var own = new SecretKeySpec(prove("the key for sealing", new byte[0], new byte[0]), "AES");
      cipher.init(mode, own, new GCMParameterSpec(TAG_BITS, nonce));
      return cipher.doFinal(input, start, input.length - start);
    } catch (GeneralSecurityException e) {
      throw new IOException("it is damaged, or was sealed with another secret", e);
    }
  }

  /** Shows knowledge of the key, for this claim and these two challenges only. */
  byte[] prove(String claim, byte[] theirChallenge, byte[] ownChallenge) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
      mac.update(theirChallenge);
      mac.update(ownChallenge);
      return mac.doFinal(claim.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, e);
    }
  }
}
