/** What commands share: options, output and exit codes. */
package dev.reprise.cli.terminal;
