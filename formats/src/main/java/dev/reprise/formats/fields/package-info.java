/**
 * Packs a source's Avro, Protobuf, CSV or text for the log, a field at a time.
 *
 * <p>Fields that have the same place in their records and the same length mostly differ in few
 * bits. Writer and reader both keep a {@link dev.reprise.formats.fields.FieldPattern} of those, and
 * widen it by each field that does not fit. So a reader needs neither the format nor a schema.
 *
 * <pre>
 * record = 1 if all patterns are forgotten first: 1 bit | field... | zeros to the end of a byte
 * field  = its pattern's number, from 1 | the bits that vary in that pattern
 *          or 0 | key: 8 bits | its bytes
 * key    = its length + 64 if it is text + 128 if it is the record's last
 * </pre>
 *
 * Bits go lowest first. A number takes as many as the count of its place's patterns does.
 */
package dev.reprise.formats.fields;
