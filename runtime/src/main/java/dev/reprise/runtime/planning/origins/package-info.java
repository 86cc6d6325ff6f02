/** Works out from a Java pipeline's code, with no record, where each key and total comes from. */
package dev.reprise.runtime.planning.origins;
