/** The reprise command, and the commands that start nodes or other processes. */
package dev.reprise.cli;
