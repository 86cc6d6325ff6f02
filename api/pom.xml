<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.reprise</groupId>
    <artifactId>reprise-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>reprise-api</artifactId>
  <description>All that a pipeline compiles against.</description>
</project>
