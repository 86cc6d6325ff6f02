/**
 * Keeps a step's changes to a record from other branches and from state. A {@link
 * dev.reprise.engine.values.Witness} proves a record unchanged, and failing that {@link
 * dev.reprise.engine.values.Remaking} has the pipeline's own code make it again.
 */
package dev.reprise.engine.values;
