/** The web console and metrics. */
package dev.reprise.console;
