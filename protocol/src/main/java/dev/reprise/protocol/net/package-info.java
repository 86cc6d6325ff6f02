/** Authenticated connections between nodes. */
package dev.reprise.protocol.net;
