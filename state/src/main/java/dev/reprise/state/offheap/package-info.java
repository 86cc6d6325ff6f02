/** Memory outside the heap, which both tables and runs keep things in. */
package dev.reprise.state.offheap;
