/** What every part asks of the process that it runs in: threads, background work and secrets. */
package dev.reprise.host;
