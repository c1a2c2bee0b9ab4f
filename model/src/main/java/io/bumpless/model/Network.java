package io.bumpless.model;

import java.util.List;

/** The whole desired control network, as a network file states it. */
public record Network(
    Timing timing, List<SubstationSpec> substations, List<ComponentSpec> components) {}
