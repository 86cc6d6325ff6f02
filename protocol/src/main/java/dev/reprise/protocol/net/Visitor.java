package dev.reprise.protocol.net;

import dev.reprise.protocol.Member;

/**
 * A client, as a node knows it.
 *
 * @param member where its answers go
 * @param token the one that it has proved to hold, or {@link Credential#NO_TOKEN}
 * @param host the address from which it calls
 */
public record Visitor(Member member, long token, String host) {}
