/** The messages that nodes exchange, and all that a role can see of its node. */
package dev.reprise.protocol;
