/** Keeps the checksums by which a followed file is known once its bytes are no longer at hand. */
package dev.reprise.connect.forgotten;
