package dev.reprise.sql.plan.steps;

import dev.reprise.sql.plan.syntax.Place;

/**
 * Where a script asks for a step.
 *
 * @param owner the NAME hint of its SELECT, or else the view or the table that its statement fills
 */
public record StepOrigin(Place place, String owner) {}
