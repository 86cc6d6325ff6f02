package dev.reprise.cluster.pipelines;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.net.CookieHandler;
import java.net.CookieManager;

/** Its definition calls a setter that a node refuses. */
public final class Cookies implements PipelineDefinition {
  @Override
  public void define(Pipeline pipeline) {
    CookieHandler.setDefault(new CookieManager());
    new Counting().define(pipeline);
  }
}
