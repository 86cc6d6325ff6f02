/** Talks to a cluster on a user's behalf. */
package dev.reprise.client;
