/** What Reprise reads from Protobuf's descriptors and bytes, without its library. */
package dev.reprise.formats.protobuf;
