/**
 * Decodes the lines of a source: messages, JSON, and through a {@code Decoder} any other format.
 */
package dev.reprise.formats.decoding;
