package io.bumpless.engine.binding;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.ComponentException;
import io.bumpless.engine.loader.PooledClasses;
import io.bumpless.engine.state.RecordSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The origins of all tables of a new state. If the component's classes are pooled, it has one
 * component object in each copy that it uses, and each batch of records acquires a copy.
 */
public final class TablePlan {
  private final BoundComponent component;
  private final Function<BoundComponent, List<TableOrigin>> planner;
  private final @Nullable PooledClasses classes;
  private final Map<PooledClasses, List<TableOrigin>> originsByCopy = new ConcurrentHashMap<>();
  private final List<TableOrigin> origins;

  /**
   * Takes over {@code component}. It can wait for other threads, so call it off the event loop.
   *
   * @throws ComponentException if {@code planner} does
   */
  public TablePlan(BoundComponent component, Function<BoundComponent, List<TableOrigin>> planner) {
    this.component = component;
    this.planner = planner;
    classes = component.getPooledClasses();
    if (classes == null) {
      origins = planner.apply(component);
    } else {
      origins = prepareCopy(classes);
      classes.listPreparedCopies(component.getScope()).forEach(this::prepareCopy);
    }
  }

  /** Returns true if several threads may read records at once, each from a source of its own. */
  public boolean isThreadSafe() {
    return classes != null;
  }

  /** Returns the origins for their layouts and sizes. Only {@link #openRecords} may read them. */
  public List<TableOrigin> getOrigins() {
    return origins;
  }

  /** Like {@link TableOrigin#openRecords}, for the table at {@code tableIndex}. */
  public RecordSource openRecords(int tableIndex, @Nullable RecordSource source) {
    if (classes == null) {
      return origins.get(tableIndex).openRecords(source);
    }
    Map<PooledClasses, RecordSource> recordsByCopy = new HashMap<>();
    return (firstIndex, count, target) -> {
      PooledClasses copy = requireNonNull(classes).acquireCopy(component.getScope());
      try {
        RecordSource records = recordsByCopy.get(copy);
        if (records == null) {
          records = findOrigin(copy, tableIndex, firstIndex).openRecords(source);
          recordsByCopy.put(copy, records);
        }
        records.readRecords(firstIndex, count, target);
      } finally {
        copy.release();
      }
    };
  }

  private List<TableOrigin> prepareCopy(PooledClasses copy) {
    copy.acquire();
    try {
      return planInCopy(copy);
    } finally {
      copy.release();
    }
  }

  private TableOrigin findOrigin(PooledClasses acquired, int tableIndex, long recordIndex) {
    try {
      return planInCopy(acquired).get(tableIndex);
    } catch (ComponentException e) {
      String tableName = origins.get(tableIndex).getLayout().name();
      throw new RecordException("migration", tableName, recordIndex, e);
    }
  }

  private List<TableOrigin> planInCopy(PooledClasses acquired) {
    List<TableOrigin> planned = originsByCopy.get(acquired);
    if (planned == null) {
      planned =
          planner.apply(acquired.equals(classes) ? component : component.createInCopy(acquired));
      originsByCopy.put(acquired, planned);
    }
    return planned;
  }
}
