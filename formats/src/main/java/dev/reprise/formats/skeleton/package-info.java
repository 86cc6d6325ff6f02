/**
 * Learns the skeletons of a source's lines of JSON, parses by them, and packs the lines for the
 * log.
 *
 * <p>A {@link dev.reprise.formats.skeleton.SkeletonLearner} turns a sample into a {@link
 * dev.reprise.formats.skeleton.Skeleton}: the text that lines share, with holes for their values.
 * Code is generated from that. A {@link dev.reprise.formats.skeleton.SkeletonReader} runs it, and
 * gives a line that does not fit to the general parser, so what was learned never changes a result.
 * {@link dev.reprise.formats.skeleton.PackedLines} draws the stored form, which needs none of this
 * to be read.
 */
package dev.reprise.formats.skeleton;
