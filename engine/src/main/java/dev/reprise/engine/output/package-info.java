/** Takes what an operator emits through its stateless steps to edges and sinks. */
package dev.reprise.engine.output;
