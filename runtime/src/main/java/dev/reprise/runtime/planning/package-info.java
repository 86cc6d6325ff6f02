/** Turns a pipeline's jar into a plan, and checks the plan before it runs. */
package dev.reprise.runtime.planning;
