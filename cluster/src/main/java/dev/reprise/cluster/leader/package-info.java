/** A pipeline's leader: attempts, barriers, the manifest, publishing and garbage. */
package dev.reprise.cluster.leader;
