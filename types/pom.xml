<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.reprise</groupId>
    <artifactId>reprise-parent</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>reprise-types</artifactId>
  <description>Stand-ins for plain classes, generated messages and other types that are not records.</description>

  <!-- With "release", javac's warning about sun.misc.Unsafe can't be turned off. -->
  <properties>
    <maven.compiler.release/>
    <maven.compiler.source>25</maven.compiler.source>
    <maven.compiler.target>25</maven.compiler.target>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.reprise</groupId>
      <artifactId>reprise-api</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
