/** Cuts files into records. */
package dev.reprise.formats.framing;
