/** A node's process, which joins its roles to the network, the store and its tasks. */
package dev.reprise.cluster.node;
