/** Who may do what: tokens, their roles, and the log of what was done. */
package dev.reprise.protocol.access;
