/**
 * What the translations of steps share: the flows that they pass on, and the operators that they
 * add.
 */
package dev.reprise.sql.compile.flow;
