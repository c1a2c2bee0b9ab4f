package io.bumpless.engine.binding;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;

/** The result of one call of {@link ComponentType#create}, and what its steps have shown. */
record ComponentObject(
    ComponentType type,
    Component component,
    Declarations declarations,
    LeakDetector leakDetector) {}
