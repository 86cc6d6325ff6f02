package dev.reprise.store.manifest;

/**
 * What the attempts from {@code firstAttempt} on run. Submitting and rescaling each make a version.
 *
 * @param request tells a client's repeated request from another's
 */
public record Version(long firstAttempt, String request, Submission submission, Plan plan) {}
