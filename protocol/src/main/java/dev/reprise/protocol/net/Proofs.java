package dev.reprise.protocol.net;

import java.security.MessageDigest;

/** Makes and checks the proofs of one connection, as {@link Handshake} describes them. */
final class Proofs {
  private final String ownClaim;
  private final String theirClaim;
  private final byte[] ownChallenge;
  private final byte[] theirChallenge;

  Proofs(String ownClaim, String theirClaim, byte[] ownChallenge, byte[] theirChallenge) {
    this.ownClaim = ownClaim;
    this.theirClaim = theirClaim;
    this.ownChallenge = ownChallenge;
    this.theirChallenge = theirChallenge;
  }

  byte[] own(Secret secret) {
    return secret.prove(ownClaim, theirChallenge, ownChallenge);
  }

  @SuppressWarnings("ArgumentSelectionDefectChecker") // The other end has them the other way round.
  boolean isTheirs(byte[] proof, Secret secret) {
    return MessageDigest.isEqual(proof, secret.prove(theirClaim, ownChallenge, theirChallenge));
  }
}
