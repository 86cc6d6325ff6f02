/** All that a pipeline compiles against. Start at {@link dev.reprise.api.PipelineDefinition}. */
@NullMarked
package dev.reprise.api;

import org.jspecify.annotations.NullMarked;
