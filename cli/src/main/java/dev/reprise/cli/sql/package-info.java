/**
 * The commands' use of SQL. Its compiler is in reprise-sql.jar, which the launcher adds only for a
 * command that is given a script, so no node has it.
 */
package dev.reprise.cli.sql;
