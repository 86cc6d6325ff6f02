/** Sorted runs, which are the layers of state in the store. */
package dev.reprise.state.run;
