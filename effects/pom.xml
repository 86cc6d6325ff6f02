<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.reprise</groupId>
    <artifactId>reprise-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>reprise-effects</artifactId>
  <description>The lower part of the engine: what a pipeline's code gets from outside, and the rewriting that records it.</description>

  <dependencies>
    <dependency>
      <groupId>dev.reprise</groupId>
      <artifactId>reprise-capture</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
