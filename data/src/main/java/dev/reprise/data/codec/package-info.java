/** Turns a pipeline's classes into canonical bytes and back, with generated code. */
package dev.reprise.data.codec;
