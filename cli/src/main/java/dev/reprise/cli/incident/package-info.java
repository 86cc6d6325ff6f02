/** The commands that lead from a wrong line to a kept test. */
package dev.reprise.cli.incident;
