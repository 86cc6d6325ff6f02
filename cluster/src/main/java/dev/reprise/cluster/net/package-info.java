/** Authenticated connections between nodes. */
package dev.reprise.cluster.net;
