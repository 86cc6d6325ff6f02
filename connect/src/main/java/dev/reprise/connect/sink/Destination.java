package dev.reprise.connect.sink;

/** Where one output of a pipeline goes. */
public record Destination(String pipeline, String output, String url) {}
