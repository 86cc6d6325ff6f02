/** Builds a pipeline's graph from its definition. */
package dev.reprise.engine.graph;
