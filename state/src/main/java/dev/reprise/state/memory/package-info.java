/** The newest layer of state, in tables off the heap. */
package dev.reprise.state.memory;
