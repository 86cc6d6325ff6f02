/** Tests that put any connector through the failures of a cluster, with no cluster. */
package dev.reprise.junit.connectors;
