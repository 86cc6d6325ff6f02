/** Reads what the files of a pipeline's classes say, which is more than reflection does. */
package dev.reprise.types.compiled;
